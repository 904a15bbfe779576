# Progress was silent during an election, and a stream could end with the wrong refusal

**State:** fixed

**Found by** the audit's row A23, in four runs. A model that traced it found the wrong refusal by reading.

**How it showed.** Streams had under five events a second, and often none: one took 1.78 s with no event, while the queriers had no leader. Some came with no fault, on full cores. And a querier that was out of touch refused a question about a sensitive fact with a final 403 if the caller wanted progress, as `tallyproof ask` and the console do. A plain request got the 503 that sends it to a querier that knows better.

**Cause.** The handler made the stream. It did so only after a majority had confirmed the token, and sent the first event 80 to 120 ms after that. And it returned before the answer existed, so the layers round it never saw the answer. It repeated the work of one of them, and left out the one that turns such a 403 into a 503.

**Fix.** A layer outside all the others makes the stream, and its last event is whatever they return. The first event leaves as soon as this querier has let in the token and the body. Until a majority confirms the token, events show every registered host as pending, and `/v1/status` gives that number with no majority too.

| Option | |
|---|---|
| Send comments until the token is confirmed | Clients count only events as progress, and the promise is of events. |
| Send `pending: 0` meanwhile | That reads as a finished count of nobody. |
| Keep the stream in the handler, and move only the wait into it | Each layer's rule would still need a second copy. |

**Cost.** A refusal for want of a majority, in a querier's first 5 s without one, is now a stream's last event, so it has no `Retry-After`. The metric of responses counts a stream by that event's status, and no longer as a 200.

**Tests.** `progress_shows_no_host_until_a_majority_has_confirmed_the_token_but_is_not_silent` and `a_querier_that_may_have_missed_that_a_fact_is_searchable_sends_its_asker_to_another`, in `crates/tallyproof/tests/fleet/out_of_touch.rs`. Both failed before the fix. [The audit](../audit-of-0.3.1.md) has the rerun.
