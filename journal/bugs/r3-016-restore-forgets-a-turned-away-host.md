# A second restore forgets a host that was turned away

**State:** fixed.

**Found by.** A model following up a design review.

**How it showed.** The matching host was off during the second restore, and answers were then a certain 0.

**Cause.** Its table was in no keepsake.

**Fix.** It is kept.

**Test.** `a_clone_and_a_host_that_was_turned_away_are_still_listed_after_a_restore` in `crates/tallyproof/tests/fleet/regaining.rs`.

**Cost.** A row in each keepsake for each such host.
