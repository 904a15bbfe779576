# What a keepsake brings back is not in the audit log

**State:** fixed.

**Found by** the audit.

**How it showed.** A token that was revoked since the backup stayed revoked, but the log had no `token.revoke` for it.

**Cause.** The log's later entries are lost, and the recovery logged only its edits of the registry.

**Fix.** It logs tokens, monitors, named questions, holidays, sensitive facts, quarantines, relays' names and the list of stores too, under their usual actions, as the operator's. Dormant hosts, clones and the retention period still come back with no entry.

**Test.** `what_comes_back_is_in_the_audit_log_once` in `crates/tallyproof/tests/fleet/restored_choices.rs`.

**Cost.** One entry for each such row. It has the time of the restore, and lacks who made the change and most details.
