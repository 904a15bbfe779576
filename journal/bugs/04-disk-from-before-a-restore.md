# 4. A disk from before a restore is accepted, and can replace the ledger

**State:** partly fixed

**How it showed.** One querier came back on a snapshot from before a restore. It served a history of its own, or overwrote the other four's.

**Cause.** A restore kept the origin by which queriers tell histories apart, and only surveys checked it.

**Fix.** A restored store is marked. If its first survey finds that no disk holds as much, it draws a new origin, and the others wait for that. Otherwise it is an old disk of a live cluster, as before. A disk that holds no more than the backup goes over to the new history, so one backup may be restored on several queriers. Hellos carry the origin, and a querier of another history is served nothing but a survey. Surveys leave it out, so it hinders nobody who can hear a majority. Its disk is not deleted, since it may hold answers that the restore lost.

**Test.** `a_disk_from_before_a_restore_stays_out_and_hinders_nobody` and `a_backup_may_be_restored_on_several_queriers` in `crates/ledger/tests/cluster/operating.rs`. The second passed before, and guards the fix.

**Cost.** An operator must empty that disk. Until then, a restart of all the queriers waits. Disks from before a restore that the earlier release made are not recognised.

**Checked.** Two attacks worked, and are mended. An empty disk that met one from before the restore took over its replacements and spread them, which shut a good machine out and left no majority. It now keeps what it hears apart by history, until it knows its own: `a_replacement_from_before_a_restore_shuts_nobody_out_after_it`. And a ledger that started again from one snapshot and four empty disks kept its origin, so a newer disk that turned up was let in, and its Raft panicked. That start now draws a new origin too, and drops the applied log, from which an empty disk would work out the old one: `a_ledger_that_starts_again_from_one_old_disk_is_a_new_history_too`.

**Still open.** If most queriers are rolled back to snapshots together, without `ledger restore`, that looks like an ordinary restart. A newer disk that turns up afterwards is let in, and can overwrite what was saved since. So roll back one disk, and empty the others. `a_ledger_that_is_rolled_back_on_several_disks_is_a_new_history_too` shows it.
