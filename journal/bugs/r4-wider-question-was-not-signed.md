# A hunt's matches were not signed once it asked a wider question

**State:** fixed

**Found by** the model that made hunts [follow a new list](r4-hunt-missed-a-new-list-or-indicator.md), and shown by another on real agents.

**How it showed.** An advisory of addresses gained a package. The host that had it was the hunt's second match, and had no proof, though the first 512 are promised one.

**Cause.** Verifiers showed one `where` for a hunt. If they had accepted several, a querier could have passed off a signature on any question as one on the hunt's. So none was collected.

**Fix.** Hosts sign what they were asked, and both verifiers and the report show each `where` with the hosts that signed it. `signed` still has only those of the first. Having verifiers check that one question is wider than another would have tied saved rows to the tests that `list check` prints today.

**Test.** `a_hunt_until_no_asks_about_a_kind_that_its_advisorys_publisher_adds_and_nobody_else_may` and `a_match_is_asked_to_sign_a_wider_question_too`.

**Cost.** Verifiers of 0.3.0 refuse such rows and reports, as they do those of revised lists.
