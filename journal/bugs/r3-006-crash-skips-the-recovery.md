# A crash just after a restore skips the recovery

**State:** fixed.

**Found by.** A model testing the operator's tools.

**How it showed.** The querier with the backup died as the others had copied it. They served with no mark.

**Cause.** Only that disk's lineage said that the history came from a backup, and a copy has no lineage.

**Fix.** The write that begins the new history also adds a row to the state. So every copy has it, and any querier records the mark.

**Test.** `every_copy_of_a_restored_ledger_knows_that_it_was_restored` in `crates/ledger/tests/cluster/operating.rs`.

**Cost.** One row.
