# A restore revokes a rebuilt host

**State:** fixed.

**Found by.** A model testing the operator's tools.

**How it showed.** A host was revoked twice, and enrolled again under its name. The next restore dropped it, and barred its new key.

**Cause.** A bar on a name that is newer than the last restore refuses every certificate. The recovery wrote the old bar anew, so it passed for one.

**Fix.** A change that brings rows back says so, in the table `regained`. Its bars go by their stored versions.

**Test.** `a_host_that_was_rebuilt_under_a_barred_name_is_a_member_after_the_next_restore` in `crates/tallyproof/tests/fleet/regaining.rs`.

**Cost.** A row for each keepsake that is used.
