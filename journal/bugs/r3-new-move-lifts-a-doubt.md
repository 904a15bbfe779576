# A move lifts the doubt about an older disk

**State:** fixed

**Found by** a model testing counts.

**How it showed.** A copy was listed as `older_disk`, and its original was moved. For 3 s, answers were a certain 0.

**Cause.** Doubts went by the key's newest ID, and sweeps still asked the one before.

**Fix.** A doubt holds for every ID of its key.

**Test.** `an_older_copy_stays_doubted_all_through_a_move_of_its_original` in `crates/tallyproof/tests/fleet/virtual_machines.rs`.

**Cost.** None.
