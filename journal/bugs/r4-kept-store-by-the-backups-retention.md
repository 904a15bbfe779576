# A kept store is read by the backup's retention period

**State:** fixed.

**Found by** a model testing the operator's tools.

**How it showed.** The period was raised from 7 days to 365 after the backup. After the restore, an answer of eight days ago stayed in the kept store, which was marked as safe to delete.

**Cause.** The store was read as soon as the querier had caught up, by whatever period the ledger had, before keepsakes had brought the longer one.

**Fix.** It goes by the ledger's one rule for what may expire now. While nothing may, newer answers come back at once, and older ones keep the store unmarked. It is read again when the period changes, or the hold ends. The search of all disks for one answer had the same mistake.

Saving every answer during the hold would be simpler. But answers are deleted in the order of saving, and every start begins with a hold, so expired ones would have come back for a whole period.

**Test.** `a_kept_store_is_not_judged_by_a_retention_period_that_may_be_a_backups` in `crates/ledger/tests/cluster/histories.rs`.

**Cost.** A kept store with such old answers is read up to three times, and is not marked while a restore is unfinished.
