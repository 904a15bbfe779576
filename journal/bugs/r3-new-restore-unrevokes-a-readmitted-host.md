# A restore makes a revoked host merely expired

**State:** fixed.

**Found by.** A model testing the operator's tools.

**How it showed.** The host had expired before the backup, and was readmitted and revoked after it. `host readmit --all-expired` then let it in.

**Cause.** The recovery did nothing for a key whose entry had already ended.

**Fix.** It bars a key that ended again later.

**Test.** `an_expired_host_that_was_readmitted_and_then_revoked_since_the_backup_is_revoked` in `crates/tallyproof/tests/fleet/restored_access.rs`.

**Cost.** None.
