# Relays can hide hosts that the path with no relay does not ask

**State:** partly fixed

**How it showed.** Somebody who had not written [the path](../direct-path.md) attacked it in fleets of 3,000 hosts in memory, at 20% loss. Five attacks worked.

| Attack | Answer | Cause | Fix |
|---|---|---|---|
| A relay first has three hidden hosts collect their whole segment | A `verified` 0 of 3 | A collector sends all that it has. The querier dropped an aggregate with any host that it had not asked for, while its job took it as come and asked no more. | Any aggregate with a right tag counts. |
| 500 decoys fill the bound, and come 70 ms before the deadline | A `verified` 0 of 1 | The match was then asked, and so was no longer left out. The answer counted as complete without waiting for it. | An answer that the path still holds up is `incomplete`. A host gets all its tries even after the last moment. |
| The decoys are outside the question's scope, and relays make the sweep look late | A `verified` 11 of 12 | They kept the match from being asked, and were then not counted as unheard, since the question did not wait for them. | When not all fit, only parts that a question waits for are asked. If any host is left out even so, the whole fleet's unheard count. |
| A third of the fleet has given notice but answers, and relays hide a few more than the bound | A `verified` 59 of 70 | The bound is set when the sweep begins, and the tolerance grows with each absent host that is heard. | An answer that leaves hosts out, and is within the tolerance, is `incomplete`. |
| Six questions about another store come first | 5 of 20, `suspect` only because the matches had been seen before | Those sweeps ended before the hidden hosts could reply, and two such made a host pass for down until its next knock. | A miss counts only once the host has had all its tries. |

**What held.** Stolen collectors that spoil their tags or say nothing, stores up to 800 ms further away, 43 hosts or a whole store hidden from 30 sweeps running, and hosts that come both ways, with duplicates. So did 300 questions in 9 s with some callers in a hurry, a rotation, a restart of every agent, and a clean copy that took over a match's path.
A wrong guess: an agent times its knock from the latest repeat, so a round trip of over 300 ms reads too short. That hid nobody, probably because the wait for the relays is longer anyway.

**Test.** `crates/protocol/tests/fleet/direct_attacks.rs`. Restores and whole stores were [fixed later](r3-k09-hosts-with-no-direct-path-yet.md).
No test needs the rule that the whole fleet's unheard count: the sweep that would show it, shared with a wider question, is refused.

**Cost.** A host that is first asked after the last moment is waited for 160 ms longer. A dead host is asked in every narrow sweep, until one has had the time to give it up.

**Hosts that were not asked at all.** In each of these, relays could leave a `verified` 0 of 10, with the hosts listed.

| Host | Fix | Not chosen |
|---|---|---|
| Out of reach for two sweeps, and back before its next knock | Each sweep begins with one request to every such host, and waits for none. One that replies is asked as usual. | Asking them in full would have every answer wait for the dead, who would also take a third of the bound. The agent cannot knock sooner, since it does not know that it was missed. |
| Away, and knocking | A knock on a path that works both ways has it expected, as a check-in does. | |
| Any, at a querier on an empty disk | It copies the leader's addresses when it starts. | Calling its answers `incomplete` would do the same to every new fleet, and to one whose firewall blocks the path. |

**Still open.**

- A copied address does not work behind a NAT that gives each querier another port.
- At 20% loss, [both calls](../calling-hosts-that-are-down.md) to a host that is back are lost about once in 4,000 sweeps.

With no attacker, seeds 9,801,022 and 9,704,651 leave a host in reach unheard on a slow link when the path is open. The first passes with it blocked. The cause has not been traced.
The test is `so_do_those_with_a_large_store_on_a_slow_link` in `crates/lab/src/simulator/seeds/mod.rs`.
