# A querier that is resumed from a snapshot of its memory votes as if it had forgotten nothing

**State:** fixed where the snapshot holds the machine's clock, as a virtual machine's does, or is restored into a new process.

**Found by** a model working on [resumed snapshots](../resumed-snapshots.md).

**How it showed.** Three queriers made a change while two were cut off. One of the three was put back to a snapshot, and made a majority with the two. The change was lost, and an idempotency key got a second answer. With two put back, a saved answer gave 404.

**Cause.** Only a start began a survey, and nothing inside a resumed process shows that it was resumed.

**Fix.** Its peers can tell: its monotonic clock lacks the time since the snapshot. Every message between queriers ends with the sender's age, and the least age that the receiver can have (`crates/ledger/src/peers/ages.rs`).
A querier that is over 2 s younger acts on no message, leaves Raft and makes a survey. Every vote and acknowledgement that it could give or count comes after such a message.

Denying an ID only when all five disks lack it would mend the 404 alone, and would make every unknown ID a 503 while one querier is down.

**Test.** `queriers_whose_clocks_show_that_they_were_resumed_lose_no_change_and_deny_no_answer` in `crates/ledger/tests/cluster/resumed.rs`. It puts the disk and the age back. No real virtual machine was tried.

**Cost.** 32 bytes on each message, which earlier releases ignore. A machine whose clock stands still for over 2 s, as in a suspend or a slow migration, counts as restarted: it needs three others, or all five, to rejoin. A stopped process does not.

**Second fix.** A process that a checkpointing tool restores may have a clock that ran on. But it is a new process to the kernel, and CRIU [cannot give it the old time of birth](https://github.com/checkpoint-restore/criu/issues/2504). So before a querier acts on a message, it compares that time with the one in its memory, unless it did so in the last 0.1 s. A difference begins a survey. The test is `nor_do_those_that_were_restored_into_new_processes_on_a_clock_that_ran_on`, which alters the remembered time. No real checkpoint was tried. It costs up to ten reads of `/proc/self/stat` a second.

**Third fix.** [Messages are numbered](r4-resumed-on-a-clock-that-ran-on.md), so what follows holds only if no peer in reach has heard the querier since its snapshot.

**Still open, as is J2.** A whole machine may be resumed under a hypervisor that advances its raw clock, or with peers in reach that all lost as much time. Its memory, its disk and every message that it gets are then those of a machine that was only paused. In that case it must vote, or no three of five could carry on, so it votes in this one too. Only four of five for each commit would be safe, and then two queriers down would stop all saving. Likewise only a search of all five disks would prevent the 404, and then one querier down would make every unknown ID a 503. `a_querier_that_nothing_shows_to_be_resumed_loses_no_change` and the test after it are expected to fail.
