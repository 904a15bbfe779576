# 13. Replayed hellos or requests take a host out of the count

**State:** partly fixed

**How it showed.** Three old hellos, sent again from another address or after the agent had restarted, gave a `verified` 2 where 3 hosts matched. So did a flood of one old request on each link. Neither needs a key.

**Cause.** A hello was always the same bytes, and a relay took any copy's address. An agent charged a link's rate limit as soon as the MAC was right, so replays used it up.
The same mistake was in two more places. An old welcome passed for the reply to a hello that had been lost, and a request that was replayed during its sweep used up the agent's allowance of replies.

**Fix.** The four rules of [Links to agents](../../docs/protocol.md#links-to-agents). A relay keeps nothing for a challenge, since the cookie is a MAC, so no flood can push a real one out. A counter in the hello would have failed for a restored disk.
A sweep under a retired key can never be marked as seen, so sweeps of an older registry have a limit of their own.

**Test.** The five in `crates/protocol/tests/fleet/replays.rs`, all of which failed before. `a_hello_replayed_from_elsewhere_diverts_no_path_even_if_it_is_of_an_earlier_release` in `attacks.rs` replaces the test that pinned the old limit.

**Cost.** An agent that restarts or moves needs one more round trip to each relay. A hello grows by up to 20 bytes and a welcome by 11, at their ends, so they still work with 0.2.0. Links to nodes of that release are as open to replays as before.
Somebody who can overhear a host and send to it during a hello can still pose as its router, which no relay can tell from a real one.

**Checked.** Somebody else replayed every kind of datagram at every node, across a restart of the relays, and restarted and upgraded real agents and relays of 0.2.0 beside new ones. Those gave right answers, but three other replays got through, and are now fixed.
A welcome from before an upgrade hid a restarted host, so a challenge now overrides it. A hello from before an upgrade diverted a restarted relay, so the agent now takes its link back. And orders under a retired key used up a restarted relay's limit and silenced the fleet, so they now have a limit of their own there too.
The tests are the two `..._from_before_an_upgrade_...` in `replays.rs` and `orders_under_a_retired_key_...` in `rotation.rs`, which all failed before. `requests_that_a_host_has_missed_...` in `path_attacks.rs` and `a_host_that_has_gone_back_...` in `replays.rs` are expected to fail.

**Still open.** Somebody who recorded requests that a host missed, from an earlier run of a querier, can replay them once to keep it out of the count for about a second per 100 sweeps. Hellos or welcomes recorded from 0.2.0 can still cut a link just after a restart, until its next hello, if the datagram that would mend it is lost. An agent that is taken back to 0.2.0 is unheard for up to two keepalives, which is 200 s by default.
