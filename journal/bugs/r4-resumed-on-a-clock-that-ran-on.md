# A querier that is resumed on a clock that ran on votes as if it had forgotten nothing

**State:** partly fixed

**Found by.** It was what [an earlier fix](r3-k1-resumed-querier-votes.md) left open.

**How it showed.** A querier was put back to a snapshot of its memory, with its clock advanced. It made a majority with two that lacked a change, which was lost.

**Cause.** Only its clock and its process's time of birth could give it away. The earlier entry says that such a machine gets the same messages as one that was only paused. That was wrong, since its peers remember what it said after the snapshot.

**Fix.** Each querier numbers its messages, and each message has the highest number that its sender has had from its receiver. One that is shown a number which it has yet to use acts on no message, and makes a survey. One that was only paused is never shown such a number.

A virtual machine's generation ID was weighed, and not built. It needs the hypervisor's help, there was no virtual machine to try it on, and the numbers cover the usual case, a snapshot that is older than the partition.

**Test.** `queriers_that_were_heard_after_their_snapshots_lose_no_change_whatever_their_clocks_say` in `crates/ledger/tests/cluster/resumed.rs`. It puts back the disk and the count. No real virtual machine was tried. The tests in which nothing shows now take their snapshots just after the cut and not just before it, since a heartbeat in between would show.

**Cost.** 32 more bytes on each message between queriers, which earlier releases ignore.

**Still open.** If no querier in reach has heard it since the snapshot, nothing differs from a pause. The two expected failures of the earlier entry show that. By reading, a revocation that a relay had taken then comes back from its keepsake, as after a rollback.
