# A crash at the first boot leaves the queriers waiting for an operator

**State:** fixed

**How it showed.** One querier of a new fleet was killed at its first or second fsync. At the next start it called its database damaged, and all three waited.

**Cause.** The storage library can neither open nor replace a database that it had only begun to make.

**Fix.** Those first files are deleted if there is no keyspace and nothing in the journal. The fleet now forms after a kill at any of the first 48 fsyncs.

**Test.** `a_store_that_a_crash_left_half_made_is_not_damaged` in `crates/ledger/src/store/tests.rs`.

**Cost.** None.

**Checked.** A querier was killed 150 times in its first boot, at a `mkdir`, `openat`, `write`, `rename`, `unlink` or `ftruncate`, which left 55 different sets of files. None was taken for damage. Two of the restarts could not be judged, since their port was taken.
