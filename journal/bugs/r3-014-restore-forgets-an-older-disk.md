# A restore forgets the doubt about an older disk

**State:** fixed.

**Found by.** A model following up a design review.

**How it showed.** A clean copy of a frozen, matching host was listed as `older_disk`. After a restore it was not, and answers were a certain 0.

**Cause.** The table of clones was in no keepsake.

**Fix.** It is kept.

**Test.** `a_clone_and_a_host_that_was_turned_away_are_still_listed_after_a_restore` in `crates/tallyproof/tests/fleet/regaining.rs`.

**Cost.** Each report of a clone makes a new keepsake.
