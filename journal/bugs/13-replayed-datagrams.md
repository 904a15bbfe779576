# 13. Replayed hellos or requests take a host out of the count

**State:** fixed

**How it showed.** Three old hellos, sent again from another address or after the agent had restarted, gave a `verified` 2 where 3 hosts matched. So did a flood of one old request on each link. Neither needs a key.

**Cause.** A hello was always the same bytes, and a relay took any copy's address. An agent charged a link's rate limit as soon as the MAC was right, so replays used it up.
The same mistake was in two more places. An old welcome passed for the reply to a hello that had been lost, and a request that was replayed during its sweep used up the agent's allowance of replies.

**Fix.** The four rules of [Links to agents](../../docs/protocol.md#links-to-agents). A relay keeps nothing for a challenge, since the cookie is a MAC, so no flood can push a real one out. A counter in the hello would have failed for a restored disk.
A sweep under a retired key can never be marked as seen, so sweeps of an older registry have a limit of their own.

**Test.** The five in `crates/protocol/tests/fleet/replays.rs`, all of which failed before. `a_hello_replayed_from_elsewhere_diverts_no_path_even_if_it_is_of_an_earlier_release` in `attacks.rs` replaces the test that pinned the old limit.

**Cost.** An agent that restarts or moves needs one more round trip to each relay. A hello grows by up to 20 bytes and a welcome by 11, at their ends, so they still work with 0.2.0. Links to nodes of that release are as open to replays as before.
Somebody who can overhear a host and send to it during a hello can still pose as its router, which no relay can tell from a real one.
