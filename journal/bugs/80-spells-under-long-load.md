# 80. Half an hour at 600 a minute had spells of `suspect`

**State:** open

**How it showed.** On 20 machines, 492 of 18,000 answers were `suspect`, in spells with up to 25,000 hosts unheard. Thirteen honest relays were named, and the queriers' memory grew by about 1 kB an answer.

**Cause.** Probably [bug 1](01-collapse.md) on one machine: that is about one machine's hosts, and other tenants were taking some of two machines' cores. On a single large machine we saw one process of agents fall behind in that way, while the rest of the fleet kept up.
The memory was not traced. With 2,000 hosts at 3,000 a minute, a follower grew from 42 to about 57 MB in the first 4,500 answers, and by 1 MB in the next 4,500. The ledger's cache and memtables may take 32 MB. It grew again, to between 73 and 99 MB, once that machine was starved.

**Fix.** Those of bug 1, and of bug 75 for the names. The half hour was not run again.

**Test.** `one_machine_that_stalls_recovers_while_the_rest_of_the_fleet_keeps_up` in `crates/protocol/tests/fleet/overload.rs` is expected to fail. None shows the names or the memory: we saw no honest relay named on virtual time, and the memory needs real processes and a long run.

**Cost.** None beyond bug 1's.

**Checked.** A spell can be had on virtual time, with or without the fix of bug 1, once the hosts are on LANs. A machine with two stores of 32 was busy a quarter of the time, and stalled for 1.5 s. A minute later its queue was 18 s long and growing, and every answer was `suspect`.
So few stores do not slow the pace, and asking their hosts one by one costs several times what collectors do. A machine that was busy a tenth of the time recovered in under 4 s. That this is what happened in the half hour is likely, but not shown.

**Still open.** A busy machine that carries several stores' agents, and stalls for over a second, may not catch up for as long as questions keep coming. Its stores are listed as unheard, and answers can be `suspect` meanwhile. No long run has shown that a querier's memory stops growing, or that honest relays are no longer named.
