# 62. A restore strands hosts and relays

**State:** partly fixed

**How it showed.** After a restore, hosts stayed unheard if a leader's clock had once been ahead, if relays had moved since the backup, or if they had themselves moved and were off during a repeated rotation.

**Cause.** Versions were numbered by one clock. A relay that the registry knew never showed its newer certificate. A certificate under a retired key was refused even for a key that was enrolled.

**Fix.** Versions of the registry and of the indicators are numbered by the middle one of the queriers' clocks. A relay sends its certificate when it asks for its view, and a restored ledger takes the address if it is newer than the last move. A host whose key is enrolled gets that identity, whoever signed its certificate. A host that the backup lacks, and that sleeps through the repeated rotation, must still enrol again. No fix is possible for that: it has only a signature by the retired key, which that key's thief can make too. The guide now says when to rotate, and queriers log each such host.

**Test.** `one_clock_that_is_ahead_gives_the_registry_no_version_from_the_future`, `a_relay_that_moved_since_the_backup_is_found_at_its_new_address` and `a_host_that_moved_since_the_backup_outlasts_a_rotation_that_it_sleeps_through` in `crates/tallyproof/tests/fleet/restore.rs`. What is left is shown by `a_host_that_enrolled_since_the_backup_outlasts_a_rotation_that_it_sleeps_through`, which is expected to fail.

**Cost.** A new table, `relay-moves`.

**Checked.** A relay moved twice after the backup. The restored fleet took its latest address, and a second process with the earlier certificate did not move it back.

**Still open.** A host that enrolled after the backup, and is off while you restore it and then rotate the keys, must enrol again. Until then it is neither counted nor listed, and only the queriers' logs name it.
