# A querier that is resumed from a snapshot of its memory votes as if it had forgotten nothing

**State:** fixed where the snapshot holds the machine's clock, as a virtual machine's does.

**Found by** a model working on [resumed snapshots](../resumed-snapshots.md).

**How it showed.** Three queriers made a change while two were cut off. One of the three was put back to a snapshot, and made a majority with the two. The change was lost, and an idempotency key got a second answer. With two put back, a saved answer gave 404.

**Cause.** Only a start began a survey, and nothing inside a resumed process shows that it was resumed.

**Fix.** Its peers can tell: its monotonic clock lacks the time since the snapshot. Every message between queriers ends with the sender's age, and the least age that the receiver can have (`crates/ledger/src/peers/ages.rs`).
A querier that is over 2 s younger acts on no message, leaves Raft and makes a survey. Every vote and acknowledgement that it could give or count comes after such a message.

Denying an ID only when all five disks lack it would mend the 404 alone, and would make every unknown ID a 503 while one querier is down.

**Test.** `queriers_whose_clocks_show_that_they_were_resumed_lose_no_change_and_deny_no_answer` in `crates/ledger/tests/cluster/resumed.rs`. It puts the disk and the age back. No real virtual machine was tried.

**Cost.** 32 bytes on each message, which earlier releases ignore. A machine whose clock stands still for over 2 s, as in a suspend or a slow migration, counts as restarted: it needs three others, or all five, to rejoin. A stopped process does not.

**Still open.** A process that is restored on a clock that ran on looks exactly like one that was stopped, and so does a machine whose peers in reach all lost as much time. Telling those apart needs four of five for each commit.
