# A restore revokes a host that an earlier release expired

**State:** fixed.

**Found by.** A model reading the code.

**How it showed.** After a restore of a backup from before the expiry, the host was revoked, and so outside every interval.

**Cause.** A keepsake took every ended key for revoked.

**Fix.** It lists the expired ones. They are expired again, or listed as turned away if the backup lacks them.

**Test.** `a_host_that_an_earlier_release_expired_since_the_backup_is_expired_and_not_revoked` in `crates/tallyproof/tests/fleet/regaining.rs`.

**Cost.** A key in each keepsake for each such host.
