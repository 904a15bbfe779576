# A store's askers fill its thin link with duplicates

**State:** partly fixed

**Found by** a model running 400,000 hosts under load, where nearly all unheard hosts were in one store of 2,685.

**How it showed.** That store lacked 260 hosts when a sweep of 110 queries closed.

**Cause.** Its parts had different primaries, other relays and the path with no relay joined in while the link was full, collectors overdrew the budget, and paged sweeps doubled every reply.

**Fix.** [One asker for a busy link](../one-asker-for-a-busy-link.md).

**Test.** `a_store_is_left_to_one_relay_while_that_keeps_its_link_busy` and the one after it in `crates/protocol/tests/fleet/narrow_links.rs`, and `collectors_go_ahead_of_single_hosts_and_not_of_each_other`.

**Cost.** A hostile primary can delay a large store's other relays for up to 1 s in a sweep of several queries.

**Still open.** Such a store still misses the target in wide sweeps, and lone questions are asked as before. `every_promise_is_kept_when_a_single_sweep_nearly_fills_a_link` is expected to fail.
