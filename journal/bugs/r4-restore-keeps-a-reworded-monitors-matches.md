# After a restore, a reworded monitor fires for its old question's matches

**State:** fixed.

**Found by** a model testing the operator's tools.

**How it showed.** A monitor was given an unrelated question after the backup. After the restore it fired for two hosts that were off, and had matched only the old one.

**Cause.** The keepsake's definition replaced the backup's without the rules that `monitor set` applies to a new question or webhook.

**Fix.** Those rules are one function, which both call. The recovery is handed it, since it may not import the monitors, and applies it in the change that brings the definition back. Keeping the question in each state would have missed the backups that exist.

**Test.** `a_monitor_that_got_an_unrelated_question_since_the_backup_forgets_the_old_ones_matches` in `crates/tallyproof/tests/fleet/restored_choices.rs`.

**Cost.** That step of a restore is tried again if such a monitor is checked at the same moment.
