# A late keepsake undoes a choice of the backup's own value

**State:** fixed.

**Found by** a model testing restores.

**How it showed.** While a restore waited for keepsakes, an admin chose the value that the backup had. The keepsake's then replaced it.

**Cause.** Such a choice makes no edit, so the audit log, by which keepsakes yield, did not show it.

**Fix.** While a restore is unfinished, it is logged once: for settings, a store's LAN and relays, a relay's zone, and a querier's address. The log also names the relays that stand in for a store's chosen ones, where it used to name the chosen.

**Test.** `a_late_keepsake_moves_a_querier_unless_somebody_has_chosen_even_the_backups_address` in `crates/tallyproof/tests/fleet/restored_choices.rs`.

**Cost.** One more change for each such choice, during a restore.

**Fixed since.** [A relay's address, and a choice in the second during which the keepsake's edit is waiting](r4-keepsake-undoes-a-relays-address.md).
