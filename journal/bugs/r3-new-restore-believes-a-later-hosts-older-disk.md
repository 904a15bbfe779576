# A restore believes a later host's older disk

**State:** fixed

**Found by** a model testing the operator's tools.

**How it showed.** After a restore, an older copy gave a certain 0 if its host had enrolled since the backup, or if the backup was of an earlier release.

**Cause.** A disk was judged only against a notice on record. And such a backup's answers were taken for the hosts' last.

**Fix.** A disk that last answered before the restore, while the ledger has no notice of its host, shows that the date is unknown. So is every date that a restored ledger takes from its answers. An agent that only starts a new run for a new ID says so, and is not doubted for that, as one that had moved twice since the backup was.

**Test.** `an_older_copy_of_a_host_that_enrolled_since_the_backup_is_doubted_after_a_restore` in `crates/tallyproof/tests/fleet/virtual_machines.rs`.

**Cost.** Those virtual machines too fail what they do not match for ten minutes, if they were off during the restore.
