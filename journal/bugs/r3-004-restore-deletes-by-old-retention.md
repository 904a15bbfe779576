# A restore deletes answers by the old retention period

**State:** fixed.

**Found by.** A model testing the operator's tools.

**How it showed.** Retention was raised after the backup. A second after the restore, the older answers were deleted.

**Cause.** The period was in no keepsake, and expiry did not wait for a restore.

**Fix.** Its table is kept. A querier lets nothing expire under the mark, or until most keepers have called since it started.

**Test.** `a_longer_retention_is_back_before_any_answer_expires` in `crates/tallyproof/tests/fleet/regaining.rs`.

**Cost.** While most keepers are down, a querier that has just started lets no answer expire for an hour.
