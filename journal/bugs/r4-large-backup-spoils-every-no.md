# A large backup keeps its host from denying any library

**State:** open

**Found by** a model testing the search for libraries.

**How it showed.** A tar.gz with a ZIP of 140 MiB of photos, or a tar of one dump of 5 GiB, is a gap in all four ecosystems until it is excluded. The test shows the first, with a lower limit of memory.

**Cause.** `Opener::nested` gives up on a ZIP that does not fit in memory, whatever its members' names. `archives/tar.rs` counts the members that it skips toward its 4 GiB.

**Fix.** Not made. A nested ZIP would have to be read as a stream, and skipped members left uncounted.

**Test.** `a_large_zip_of_photos_within_a_backup_spoils_no_answer`, which is expected to fail.
