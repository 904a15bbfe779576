# Both clients ignored `Retry-After`

**State:** fixed

**Found by** a model reviewing the code.

**How it showed.** After a 429, `tallyproof ask` and the Python client tried every other querier at once, and then one every 0.1 s for 2.3 s. That is about 25 requests for one refused question, all of which end at one sweeper.

**Cause.** Neither read the header, and both took a 429 for one querier's trouble. A refusal that comes as an event has no headers at all.

**Fix.** After a 429 no querier is asked until its `Retry-After` has passed, which is 1 s for an event, with up to a fifth more at random. So a question makes three attempts at most. If that would leave under 2.5 s, the client gives up at once.
The `Retry-After` of a 503 holds for the querier that sent it, and the others are asked meanwhile. Changes that are repeated, and the Python client's other requests, wait for it too.

**Tests.** `no_querier_is_asked_again_before_its_retry_after_and_a_429_holds_for_all` in `crates/api/src/client/failover.rs`, and two like it in `python/tests/test_failover.py`.

Against a server on loopback that always replies 429, the command line made 25 requests before and 3 after, and the Python client 24 and 3.

**Cost.** A question that meets a burst which is over in 0.1 s now waits for 1 s. So does one at a querier whose own `max_in_flight` is reached, while another has room.
