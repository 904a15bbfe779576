# A restore turns a hunt's match into a clean result

**State:** fixed.

**Found by** a model testing the operator's tools.

**How it showed.** A hunt had closed with one match. A backup in which it was open was restored. The host had stopped matching, and the hunt closed with none, and no word of the restore.

**Cause.** Nothing told a hunt that it had lost answers. The restore named it, but took the hunt's own second closing for the repair.

**Fix.** A hunt is *wound back* if a restore's row lies between its start and its final counts. All its no's are then `unsure`, so no client calls it clean. That follows from revisions, so it holds for older backups too. Keepsakes also carry the names of each hunt's first 20 matches, and the warning names those whose rows are lost.

The names alone could not make a hunt clean again: a match is shown before a keeper has it. Holding the restore open until an admin confirms was the other option, but that keeps every answer unverified for one hunt's sake, and leaves the hunt looking clean afterwards. At first the names were declared as dropped after damage, which dropped their whole batch with them. A test of kept stores caught that.

**Test.** `a_hunt_that_a_restore_wound_back_names_its_lost_match_and_is_never_clean` in `crates/tallyproof/tests/fleet/restored_choices.rs`.

**Cost.** A hunt that was open at the backup is never clean, even if it lost nothing. Each hunt makes up to 20 more keepsakes. A closed hunt's final counts are not saved while the ledger is locked.

**Left.** The lost matches' values and signatures do not come back.
