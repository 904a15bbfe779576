# A test's save waits behind other writes to the disk

**State:** not a bug

**How it showed.** `a_host_that_crashes_or_loses_its_data_is_not_taken_for_a_clone` failed once in CI. A count took 2.74 s, and its save had not finished at 4.6 s, so the question was refused.

**Cause.** The disk that all three queriers shared stalled for 2.4 s. The first's journal was last written as the save began. The other two wrote the mark that follows a sync 2.41 s later, within 4 ms of each other, and other programs ran meanwhile.
The querier did not give up too soon, since that sync alone ended 5.15 s after the question. Three queriers need two syncs in a row, for the answer and then for the note that all three have it.
What stalled the disk is not proven. Other builds and two audits were using it. The tests that ran beside it write little, and none syncs a whole disk. But a build leaves gigabytes in memory, which that machine writes out ten minutes later. While it wrote out 6 GB, single syncs took up to 1.0 s. In 40 minutes of watching, one other took 1.8 s, on a machine that was overloaded but writing little.

**Fix.** `scripts/test` builds, writes everything out, and then runs the tests. `.ci/run` finishes the Windows check before them too. Another program's heavy writes can still fail a test.

**Test.** None was changed.

**Cost.** CI takes some seconds longer.

**Checked.** Somebody else read both scripts. Nothing is built after the sync until the Rust tests have ended, and no test's limit changed. The stall itself was not played again.
