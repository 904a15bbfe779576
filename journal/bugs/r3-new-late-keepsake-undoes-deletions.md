# A keepsake undoes a later deletion, or shortens the retention

**State:** fixed.

**Found by.** A model testing the fixes to restores.

**How it showed.** Keepers got through after `restore confirm`. A monitor that had since been deleted was back, and so was a short retention period, which deleted answers.

**Cause.** A row that was deleted after the restore looked like one that the backup lacks.

**Fix.** The merge reads such deletions from the audit log. A shorter period never comes back by itself: the restore names it.

**Test.** `a_late_keepsake_neither_undoes_a_deletion_nor_shortens_the_retention` in `crates/tallyproof/tests/fleet/regaining.rs`.

**Cost.** If the period was shortened since the backup, the restore waits for an admin.
