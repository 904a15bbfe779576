# A querier that outlives the others makes current keepsakes look stale

**State:** fixed.

**Found by.** A model testing the operator's tools.

**How it showed.** In a fleet of 20 relays the restore waited for an admin, though every keeper was current.

**Cause.** A keeper's time moved only at a ready querier, and another relay's at any reply.

**Fix.** A querier that is not ready marks its reply as out of date, and a relay does not count that.

**Test.** `a_querier_that_outlived_the_others_does_not_count_as_the_lost_ledgers_end` in `crates/tallyproof/tests/fleet/restored_access.rs`.

**Cost.** A relay then tries the other queriers too.
