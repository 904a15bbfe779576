# 80. Half an hour at 600 a minute had spells of `suspect`

**State:** partly fixed

**How it showed.** On 20 machines, 492 of 18,000 answers were `suspect`, in spells with up to 25,000 hosts unheard. Thirteen honest relays were named, and the queriers' memory grew by about 1 kB an answer.

**Cause.** Probably [bug 1](01-collapse.md) on one machine: that is about one machine's hosts, and other tenants were taking some of two machines' cores. On a single large machine we saw one process of agents fall behind in that way, while the rest of the fleet kept up.
The memory was not traced. With 2,000 hosts at 3,000 a minute, a follower grew from 42 to about 57 MB in the first 4,500 answers, and by 1 MB in the next 4,500. The ledger's cache and memtables may take 32 MB. It grew again, to between 73 and 99 MB, once that machine was starved.

**Fix.** Those of bug 1, and of bug 75 for the names. The half hour was not run again.

**Test.** None shows the spells. A fleet in which one machine stalled recovered without the fix too. `a_store_that_stalls_for_a_second_is_not_asked_host_by_host` in `crates/protocol/tests/fleet/overload.rs` is expected to fail, and shows why such a machine is slow to recover.

**Cost.** None beyond bug 1's.

**Still open.** A machine that carries many stores and falls a second behind can take 10 s to catch up, and answers are `suspect` meanwhile. No long run has shown that a querier's memory stops growing.
