# 4. A disk from before a restore is accepted, and can replace the ledger

**State:** fixed

**How it showed.** One querier came back on a snapshot from before a restore. It served a history of its own, or overwrote the other four's. The same happened after most disks had been rolled back together, with no restore.

**Cause.** A restore kept the origin by which queriers tell histories apart, and only surveys checked it. A rollback of several disks looks like a restart, so terms and log positions were used again for other things.

**Fix.** A restored store, or the one disk left among empty ones, draws a new origin if no disk holds as much. Hellos carry the origin, and a querier of another history is served nothing but a survey. An empty disk keeps what it hears apart by history, until it knows its own.

For rollbacks, each leader commits a random mark before anything else, which also names the last command before it. Surveys compare the marks. Two disks have parted if one applied something where the other has a mark or a gap, if one's log has passed a mark that its own leader committed and lacks it, or if they have different marks at one position. None of that can happen in one history, so lagging and uncommitted entries never count. Until the first mark is committed, a disk also waits if a majority votes without a command that it applied. A disk that has parted stays out and is not changed. Renamed to `kept-1`, its answers are saved again in the new history.

A disk whose only newer entries were never applied cannot be told from one with an uncommitted tail. It joins, but those answers are kept first, and saved again.

**Test.** `a_disk_from_before_a_restore_stays_out_and_hinders_nobody`, `a_ledger_that_is_rolled_back_on_several_disks_is_a_new_history_too`, `a_disk_from_before_a_rollback_overwrites_nothing_and_its_answers_can_be_kept` and `the_end_of_a_log_that_a_restart_went_on_without_is_no_other_history_and_is_not_lost` in `crates/ledger/tests/cluster/operating.rs`. `only_what_was_committed_makes_another_history` in `crates/ledger/src/store/tests.rs`.

**Cost.** An operator must empty or rename that disk. Until then, a restart of all the queriers waits. A new leader commits one more entry before it serves. There is a new table, with a row for each term, and one more request between queriers. A querier that cannot tell whose history it holds repairs no peer's answers. Rollbacks under the earlier release left no marks, and are not recognised. Nor is a leader that is resumed from a snapshot of its memory, since it begins no term.

**Checked.** Two attacks on the origin worked, and are mended: `a_replacement_from_before_a_restore_shuts_nobody_out_after_it` and `a_ledger_that_starts_again_from_one_old_disk_is_a_new_history_too`.
