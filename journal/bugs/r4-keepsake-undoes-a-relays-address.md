# A late keepsake undoes a relay's address, or a choice that is made while its edit waits

**State:** fixed

**Found by.** It was what [an earlier fix](r4-late-keepsake-undoes-the-backups-value.md) left open.

**How it showed.** During a restore, a relay was enrolled again at the backup's address. A late keepsake moved it away, and gave it back its DNS name. And any choice was undone if the keepsake's edit was already waiting for its version.

**Cause.** Enrolling at the same address was not logged. People's choices were looked at when the recovery planned its edits, and not when those were applied.

**Fix.** That enrolment is logged, and a DNS name yields to it too. One function now says what is left of a keepsake's edit, for the recovery and again for the version that applies it. That version conflicts with a choice that is noted meanwhile, and the note with a new version.

**Test.** `a_choice_of_the_backups_address_outranks_a_late_keepsake_and_an_edit_that_is_waiting` in `crates/tallyproof/tests/fleet/restored_choices.rs`. It writes the waiting edit itself.

**Cost.** During a restore, such a choice gets a 503 if a version is made at that moment.

**Left.** A store that was moved to a relay which is down in the restore gets a stand-in, which only the audit log names.
