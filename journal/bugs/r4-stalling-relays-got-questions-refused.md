# Relays that stall get questions refused, and not flagged

**State:** partly fixed

**Found by** a model measuring at full size.

**How it showed.** At 400,000 hosts and 300 questions a minute, relays that stalled 20.5% of the fleet had 38 of 100 questions refused as `overloaded`. Where most relays stalled, nearly all were.

**Cause.** Load was judged only by what came through relays. A stall that keeps a few receipts coming sends the same bytes as a queue. Hiding was recognised only if over half of the fleet had been heard, a fifth had not, and receipts had dried up. A new sweeper had to wait for such an answer again.

**Fix.** While a tenth of the fleet is overdue, a sweep calls 16 missing hosts on the direct path every 0.7 s. A queue in a host, on a store's link or in the querier delays that call too, and lets the relay's earlier request through first. So if most reply within 0.3 s of their round trip, and relays have still not brought them 0.7 s later, the relays are the cause. That is known about 1.5 s into the first sweep, before any waiting question runs out of time, so a successor needs no copy of it. Such sweeps measure no rate and refuse nothing. The next one waits for as long as its oldest question can, since [a sweep every second filled the machine](../at-the-limits.md#hostile-relays) among 400,000 hosts.

**What was tried.** Probes first asked for receipts, which broke the direct path's bound. Counting them within it would let them crowd out the hosts that a narrow question needs. They now ask for a witness, which counts for nothing by itself. Only a sweep of long questions asks for receipts, since a host may have only its brief.

**Cost.** Up to 80 small requests in a sweep that lacks a tenth. Honest relays that are too slow for 64 open queries, while the hosts are not, now give `suspect` answers and not refusals. In the simulator's `load/tenfold`, replies that were neither verified nor refused rose from 0.1% to 0.5% on seed 235651589, and from 2.7% to 3.8% on seed 3932062813. Those are single runs, and were not traced.

**Test.** The `relays_that_...` tests in `crates/protocol/tests/fleet/hiding_under_load.rs`, and `hosts_that_are_behind_a_queue_of_their_own_are_not_taken_for_held_by_relays` for the other side.

**Still open.** With the direct path blocked, [nothing tells the two apart](r3-k36-hiding-under-load-is-refused.md).
Relays that stall most of the fleet also make the sweeper hand over, since its own routes might be the cause, and that costs some questions.

**On real sockets.** Each cell is the `suspect` replies among 100 at 300 a minute, half of them about one store. The fleets had 3,000 to 4,000 uneven hosts, on four cores that compilers kept full.

| Relays | Before | After | The rest, after |
|---|--:|--:|---|
| Stall 22% | 100 | 100 | |
| Stall 61% | 0 | **5**, **71**, 97 | Refused, 15, 13 and 3 of them as the sweeper changed. The first fleet was so starved that it verified 18 of 100 with nothing hidden. |
| Stall every store | | 100 | |
| Drop 12% to 13% | 57 | 100 | |
| `hide-stores`, `hide-probing`, `forge` or `replay` in front of 22%, and `hide-fifth` | | 100 each | |
