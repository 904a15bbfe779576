# A lost journal file mixes old data into the new

**State:** fixed

**How it showed.** `check` (400 agents, seed 51732550) deleted one querier's only journal file, after a full disk had made it flush. It caught up without complaint. Three others then reopened their stores, found that its disk held another history, and waited for an operator. That broke `check`'s promises 5 and 6.

**Cause.** Without a journal, `fjall` 3.1 does not recover its sequence number from its tables. So the store seems empty, and new writes are numbered below the old ones, which later hide them. We read that in its code, and did not take the querier's disk apart.

**Fix.** A store that has tables of data and no journal is damaged. It is set aside, and the querier refills.

**Test.** `a_store_that_has_files_of_data_but_no_journal_is_damaged` in `crates/ledger/src/store/tests.rs`. With the fix, the same seed met the same fault, the querier refilled, and every promise was kept. Nobody else has checked the fix.

**Cost.** None.
