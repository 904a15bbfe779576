# A quiet store kept the files that a compaction had replaced

**State:** fixed

**Found by** a chance failure of `old_versions_of_a_large_row_leave_the_disk`.

**How it showed.** After 70 versions of a row of 6 MB, a store kept over 300 MB until its next flush. On starved cores that was so in 5 runs of 48.

**Cause.** `fjall` deletes replaced files only at a later flush. If its own compaction came after the last write, no flush followed, and its count of the disk in use no longer had those files.

**Fix.** The store compares that count with the log's files, and flushes if 32 MiB are unused. A first guess, a second flush after our own compactions, left 6 runs of 72 failing.

**Test.** That test, unchanged. It then passed 72 runs of 72 on those cores.

**Cost.** One listing of a directory in each round of upkeep. While a backup holds such files, a small flush every 5 s.
