# A unit that a user had enabled was not `enabled`

**State:** fixed

**Found by** a model testing what one agent says about its host.

**How it shows.** After `systemctl --user enable`, a packaged unit still had `enabled` false.

**Cause.** Each home's links were kept apart from the shared units.

**Fix.** Any user's link counts for a shared unit, and a shared link for any user's.

**Cost.** Nothing.

**Test.** `a_shared_unit_that_one_user_has_enabled_is_enabled`, in `crates/facts/tests/hunting.rs`.
