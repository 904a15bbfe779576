# A lost journal file mixes old data into the new

**State:** fixed

**How it showed.** `tallyproof-lab check --agents 400 --faults 100 --seed 51732550` ended with no querier ready. Three said that their disks and that of querier 3 held different histories, although nobody had restored anything.

**Cause.** The histories had not forked, and the faults were within the promises. The check had deleted the only journal of querier 3, after some of its writes had gone to other files. `fjall` 3.1 then opens without complaint, and numbers its writes from 0 again. So the querier saw an empty state, applied its log again, and met its old rows as the numbers caught up with them. It counted 84 changes where querier 4 counted 88, at the same entry and with the same checksum of rows and number of answers. When three disks then filled, the surveys rightly refused it, and could not go on without it.

No saved answer was lost in that run. But an old row could also pass for newer than its replacement, which undid a revocation on that querier.

**Fix.** A store that has tables of data and no journal is damaged, so it is set aside and refilled. No crash leaves a store like that.

That alone lost a change whose last copy was in that store's other files, since only the journal was asked how far a damaged store had got. So if the journal says nothing, queriers that have all restarted now wait until the store has been searched.

**Test.** `a_querier_that_has_lost_its_journal_holds_what_the_others_do` and `a_last_copy_of_a_change_comes_back_from_a_store_that_has_lost_its_journal` in `crates/ledger/tests/cluster/disks.rs`. `a_store_that_has_files_of_data_but_no_journal_is_damaged` in `crates/ledger/src/store/tests.rs`.

**Cost.** Such a querier refills in full. If no leader is left, all wait while its store is read once. It counts among the three damaged or empty disks that call for an operator.

**Checked.** In two more runs of that seed the same file was deleted, the querier refilled, and every promise was kept. Somebody else then checked both rules, and found no fault. `fjall` syncs a new journal and its directory before it deletes an old one. No healthy store was taken for damaged in 36 kills of all queriers under load, on stores that the last release began, in 30 power cuts, or in kills during a first boot, an upgrade and a restore. In 27 rounds that deleted one querier's journals and 21 that emptied them, no confirmed answer or revocation was lost. Damaged stores with nothing readable in them did not keep the others waiting.
