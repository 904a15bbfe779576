# A restore undoes `querier move`

**State:** fixed.

**Found by** a model testing the operator's tools.

**How it showed.** All five queriers had moved since the backup. The restore finished as whole, and every answer was suspect.

**Cause.** Keepsakes had relays' addresses, and not queriers'.

**Fix.** They have both, and a move comes back unless somebody has moved that querier since the restore. The list of edits that keepsakes cover now has no default, so a new kind does not compile until it is placed. That showed that a zone's waiting edit was missing from it too.

**Test.** `a_late_keepsake_moves_a_querier_unless_somebody_has_chosen_even_the_backups_address` in `crates/tallyproof/tests/fleet/restored_choices.rs`.

**Cost.** None.

**Left.** A keepsake that 0.3.0 made has no queriers.
