# A restore forgets that a host was reimaged

**State:** fixed.

**Found by.** A model testing the operator's tools.

**How it showed.** The old machine started and matched. It was not listed as a clone, and the answer was a certain 0.

**Cause.** A takeover shows only as one entry's ending in the version that begins the next. The recovery made it a revocation, and then an enrolment.

**Fix.** A keepsake lists takeovers, and the recovery makes each again as one.

**Test.** `machines_that_were_reimaged_since_the_backup_are_still_told_that_they_were_replaced` in `crates/tallyproof/tests/fleet/restored_access.rs`.

**Cost.** A version for each key that one host has had since the backup.
