# 1. At 400,000 agents an honest fleet falls into a storm of repeats

**State:** partly fixed

**How it showed.** Just after a start, or after a stall, no answer was `verified` for half a minute or for good. 170,000 agents on 8 cores, at 120 questions a minute, gave 0 of 70.

**Cause.** The pace rises with each lone question, until overlapping sweeps make a queue of a few hundred milliseconds at the agents. One machine can be enough. Every layer took that for loss.
Relays asked again every 40 ms, doubled their collectors, and then asked every host. The hedge set two more relays to do the same, with collectors of their own. Hosts that missed two sweeps were no longer waited for, so sweeps came faster still, and each new leader began at full pace.

**Fix.** A relay repeats a pass, or replaces a collector, only once a reply shows that its requests have been through the store. Until then it probes. All of a store's relays choose the same collectors, and count their turns alike.
While most parts are silent the querier repeats only one in 15. A fleet that is behind gets one sweep at a time, with fewer queries, and the rest are refused. Large sweeps do not overlap after one that had late stores. Followers copy the leader's pace.

| One run each, on a busy machine, and on builds a little before the last | |
|---|---|
| 170,000 agents on 8 cores | 50 of 50 verified |
| 400,000 on 24 cores: from the start, after three queriers froze, and after the relays stalled | 80, 71 and 80 of 80. Two earlier builds gave 63, 80 and 80, and 76, 53 and 48 |
| 400,000 on 32 cores, 1,000 a minute, loss in bursts of 200 ms, the leader and a tenth of the relays killed | 196 to 312 a minute verified, and every reply within 4.5 s. From 10 s after the load fell to 200, 75 of 85 |

**Neither target at full size has been shown.** The second row fails, since it demands 95% of each part, five times running on 32 cores and on 24. The third fails too. Two suspected causes were changed after it, and it was not run again.
On the finished code (`894197a`) and a quiet machine, one run on 32 cores gave 80 of 80 in each of the three parts, the slowest in 2.1 s. The overload was cut short before its fault had played out, but even before the fault 33 of 250 replies were `suspect`, 74 verified and 143 refused.
One known gap is that a sweep is judged late only by the flows that were heard, so sweeps kept coming while 60% of flows were a second late.

Searching a silent store later but all at once made stalls worse. Halving the first pace, and barring an older sweep from raising it, slowed small fleets and were taken out.

**Test.** `a_fleet_that_stalls_for_two_seconds_recovers_under_the_same_load` and the others on stalls, silence and overload in `crates/protocol/tests/fleet/overload.rs`. `a_store_that_stalls_for_a_second_is_not_asked_host_by_host` and `a_store_whose_link_grows_much_longer_is_still_heard` there are expected to fail.

**Cost.** A fleet that is behind refuses questions, and sweeps as seldom as every 4 s. A store whose link has suddenly grown much longer gets fewer tries. Queriers have a new call, which older ones refuse harmlessly. No datagram changed.

**Checked.** On virtual time only, and not at full size. With the fix undone, the tests of stalls, slow stores, silence and overload fail. No attack gave a wrong answer or had an honest relay named: 600 fresh seeds (one [lost a store](72-stores-with-an-honest-route.md)), fleets of 20,000 with hostile, dead and overloaded relays, and up to 200 collectors that hid their segments.
A store whose replies suddenly came 0.6 s later was always heard. At 0.9 s its match was missing from about one answer in five, and at 1.3 s, on a LAN, from most. It was worse without the fix. One machine that stalls may [never catch up](80-spells-under-long-load.md).

**Still open.** With 400,000 agents on 24 busy cores, about one answer in ten was not `verified` after three queriers froze, though all were on 32 quiet ones. At 1,000 questions a minute with loss in bursts, some answers are `suspect` that should have been refused, and some still are after the load falls. A stall of over a second still multiplies the work a few times, and a store whose replies suddenly come about a second later is often listed as unheard.
