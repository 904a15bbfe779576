# Python's change undid a later one if its request for an ID was held up

**State:** fixed

**Found by** a model testing the clients.

**How it showed.** A querier was frozen for 7 s while a client published a list. The client then replaced a version that had been published 5 s after it began.

**Cause.** It never sent `age_ms`, so its ID dated from the thaw.

**Fix.** It asks again with its age if the request took over a second, as the console does.

**Test.** `test_a_change_whose_request_for_an_id_is_held_up_gives_way_to_a_later_one`.
