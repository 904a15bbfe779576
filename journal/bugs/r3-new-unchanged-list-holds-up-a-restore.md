# A list that was changed and put back keeps a restore unfinished

**State:** fixed.

**Found by** a model testing the operator's tools.

**How it showed.** The restore named the list as lost. Publishing it again, as the guide says, changed nothing, and answers stayed `incomplete` until `restore confirm`.

**Cause.** A loss is made good when its row is written, and publishing the entries that a list already has writes none.

**Fix.** It writes the row if a restore is waiting for that. The list keeps its version.

**Test.** `publishing_a_lost_list_again_finishes_a_restore_though_the_backup_has_the_same_entries` in `crates/tallyproof/tests/fleet/restored_choices.rs`.

**Cost.** One more entry in the audit log. A list or an indicator that came and went since the backup has nothing to publish, and still needs `restore confirm`.
