# A restore undoes the move of a store

**State:** fixed.

**Found by.** A model testing the operator's tools.

**How it showed.** A store was back on the relays that it had been taken from, and the list of stores and a holiday were gone.

**Cause.** None was in a keepsake.

**Fix.** Their tables are kept. A keepsake also has the settings, the stores without a LAN and the moved stores, by name, and the recovery makes those edits again.

**Test.** `a_store_stays_off_the_relays_that_it_was_moved_from_and_keeps_its_holiday` in `crates/tallyproof/tests/fleet/regaining.rs`.

**Cost.** A keepsake grows by the packed list of stores.
