# An index that cannot be read is never refilled

**State:** fixed.

**Found by** a model testing the ledger under stress.

**How it showed.** With I/O errors on one table file, the querier opened its store several times a second, for ever, and named no file.

**Cause.** An I/O error was always taken for a failure of the whole disk.

**Fix.** Once the disk takes a write, every file but the blobs is read through. One that fails is named, and the store is refilled. Otherwise the error counts as a strike, as a failed flush does. A store that does not open is tried once a second.

**Test.** `a_querier_with_a_file_that_cannot_be_read_refills` in `crates/tallyproof/tests/fleet/bad_disks.rs`.

**Cost.** After an I/O error, the indexes are read once more before the querier rejoins.
