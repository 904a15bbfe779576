# A repeated greeting is dropped as a duplicate

**State:** fixed

**Found by** a model tracing tests that fail now and then.

**How it showed.** The replies to a matching copy's first greeting were lost. In a quiet fleet, a question 10 s later got a `verified` 0 with the interval [0, 0].

**Cause.** A greeting keeps its bytes until it is answered, and an agent drops datagrams that it has lately acted on.

**Fix.** Greetings are not remembered. Replies were already limited to five a second through each relay.

**Test.** `a_copy_whose_first_greeting_got_no_reply_is_found_by_its_second` in `crates/protocol/tests/fleet/runs.rs`.

**Cost.** One more MAC for each copy of a greeting.
