# A second restore undoes a host's move

**State:** fixed.

**Found by** a model testing the operator's tools.

**How it showed.** A till was in its shop in Monday's backup, in the depot in Tuesday's, and was then moved back. After Monday's was restored and then Tuesday's, it was in the depot, and its shop's answer was a certain 0.

**Cause.** The first restore found the till in the right place and made no edit. So the next keepsake had Monday's date for it, and Tuesday's entry passed for the later one.

**Fix.** The recovery notes the keepsake's date for such a host, and later keepsakes give that. Making the edit anyway would have given every host a new ID whenever the queriers had started on empty disks before a restore.

**Test.** `a_host_that_was_moved_back_stays_there_after_an_older_backup_and_then_a_newer` in `crates/tallyproof/tests/fleet/regaining.rs`.

**Cost.** A new table, with a row for each such host, which is read for every keepsake.
