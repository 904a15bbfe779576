# A restore undoes the move of a store

**State:** fixed.

**Found by.** A model testing the operator's tools.

**How it showed.** A store was back on the relays that it had been taken from, and the list of stores and a holiday were gone.

**Cause.** None was in a keepsake.

**Fix.** Their tables are kept. A keepsake also has the settings, the stores without a LAN and the moved stores, by name, and the recovery makes those edits again.

**Test.** `a_store_stays_off_the_relays_that_it_was_moved_from_and_keeps_its_holiday` in `crates/tallyproof/tests/fleet/regaining.rs`.

**Cost.** A keepsake grows by the packed list of stores.

**Second fix.** Another model found the store back on those relays if the queriers had first started on empty disks, or on an older backup. The recovery made only the move, and only if the store was on such a relay, so the next keepsake lacked the relays to stay off. They are now brought back too, by a new kind of edit, which an earlier release cannot read while it is pending. Its test is `a_store_that_was_moved_twice_stays_there_after_an_older_backup_and_then_a_newer`.
