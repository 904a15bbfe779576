# 4. A disk from before a restore is accepted, and can replace the ledger

**State:** partly fixed

**How it showed.** One querier came back on a snapshot from before a restore. It served a history of its own, or overwrote the other four's. The same happened after most disks had been rolled back together, with no restore.

**Cause.** A restore kept the origin by which queriers tell histories apart, and only surveys checked it. A rollback of several disks looks like a restart, so terms and log positions were used again for other things.

**Fix.** A restored store, or the one disk left among empty ones, draws a new origin if no disk holds as much. Hellos carry the origin, and a querier of another history is served nothing but a survey. An empty disk keeps what it hears apart by history, until it knows its own.

For rollbacks, each leader commits a random mark before anything else, which also names the last command before it. Surveys compare the marks. Two disks have parted if one applied something where the other has a mark or a gap, if one's log has passed a mark that its own leader committed and lacks it, or if they have different marks at one position. None of that can happen in one history, so lagging and uncommitted entries never count. Until the first mark is committed, a disk also waits if a majority votes without a command that it applied. A disk that has parted stays out and is not changed. Renamed to `kept-1`, its answers are saved again in the new history.

The earlier release left no marks, and nor does a leader that is resumed from a snapshot of its memory. So surveys also compare each disk's newest answer and last command with what the other holds in that place. The log is short, so they also compare the receipt of its last change, which is kept for 16,384 more, and its last entry in the audit log, which is kept for ever. A survey is void if a peer has restarted since it began.

A disk whose only newer entries were never applied cannot be told from one with an uncommitted tail. It joins, but those answers are kept first, and saved again.

**Test.** `a_disk_from_before_a_restore_stays_out_and_hinders_nobody`, `a_ledger_that_is_rolled_back_on_several_disks_is_a_new_history_too`, `a_disk_from_before_a_rollback_overwrites_nothing_and_its_answers_can_be_kept` and `the_end_of_a_log_that_a_restart_went_on_without_is_no_other_history_and_is_not_lost` in `crates/ledger/tests/cluster/operating.rs`. `only_what_was_committed_makes_another_history` and `an_audited_change_of_another_history_shows_…` in `crates/ledger/src/store/tests.rs`, where `any_change_of_another_history_shows_for_ever` is expected to fail. Those in `crates/ledger/tests/cluster/histories.rs`, where `a_querier_that_is_resumed_from_a_snapshot_of_its_memory_hides_no_answer` is expected to fail, and `a_querier_that_was_only_paused_makes_a_majority` is its twin.

**Cost.** An operator must empty or rename that disk. Until then, a restart of all the queriers waits. A new leader commits one more entry before it serves. There is a new table, with a row for each term, and one more request between queriers. A querier that cannot tell whose history it holds repairs no peer's answers.

**Checked.** Five attacks worked, and are mended: two on the origin (`a_replacement_from_before_a_restore_…`, `a_ledger_that_starts_again_from_one_old_disk_…`), a rollback that left no marks, a newer disk that turned up during the first survey, and the kept end of a log whose key had been used again. No honest disk was taken for another history while queriers went back and forth between releases. Nor was one, with receipts and audit entries compared, in 200 of the lab's faults with three queriers and 200 with five, in 18 power cuts, or in any documented restore or replacement. The voiding of surveys was only read.

**Why no fix is possible.** Take five queriers, with 4 and 5 cut off, and stop the machine of 1 at some moment. In one run it stays paused, 2 and 3 fail, the cut heals, and 1 goes on. In the other a snapshot is taken at that moment, 1 runs on and saves an answer with 2 and 3, they fail, the cut heals, and the snapshot is resumed. Queriers 1, 4 and 5 have the same memory, disks, clocks and messages in both. In the first they are a majority that has forgotten nothing, and must carry on. In the second they must wait.

The fix that was sketched here has peers' clocks tell a querier that it was away, so that it surveys as after a restart. It was judged and not built. It fires in both runs, so an ordinary pause with two queriers down would stop saving until all five were back. Nor is it sound: a hypervisor may move the guest's clocks on when it resumes it, and a snapshot may fall between the check and the vote. Only the hypervisor knows which run it is, and some say so with a generation ID. That could not be tested without virtual machines.

A second reader agreed, and counted. An answer is on three disks of five. A leader hears of it despite one forgetful voter only if its voters share two with those three, which takes four. So five queriers can outlast two failures or one such voter, and both would take six. With three queriers every answer is on all, so only changes are at risk.

Without marks, take a disk whose last change wrote a row and no audit entry. If the others have since overwritten that row and dropped the receipt, their state is the same whether or not they ever made that change.

**Still open.** A querier that is resumed from a snapshot of its memory votes as if it had forgotten nothing. If the other holders of a newer answer are out of reach just then, that answer can be lost, so restore disks and start queriers afresh. After such a resumption, or a rollback under the earlier release, a disk whose only newer entries are routine, such as check-ins, may be overwritten without warning once the others have made 16,384 more changes.
