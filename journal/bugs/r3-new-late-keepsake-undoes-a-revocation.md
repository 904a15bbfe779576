# A late keepsake undoes the revocation of a token

**State:** fixed.

**Found by.** A model testing the operator's tools.

**How it showed.** Tokens were revoked or rotated while a restore was unfinished. A keepsake then gave back the secrets that they had got since the backup.

**Cause.** Rows were merged by the hash of the secret, and revocations go by name.

**Fix.** A secret that comes back has ended if its name has been revoked, barred or given another.

**Test.** `a_keepsake_that_comes_late_gives_no_secret_back_to_a_name_that_was_revoked_meanwhile` in `crates/tallyproof/tests/fleet/restored_access.rs`.

**Cost.** None.
