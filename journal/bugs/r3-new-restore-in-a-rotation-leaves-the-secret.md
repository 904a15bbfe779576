# A restore from within a rotation leaves a revoked host the secret

**State:** fixed.

**Found by.** A model testing the operator's tools.

**How it showed.** No rotation was due, though a host had enrolled and been revoked since the keys were made.

**Cause.** A key was dated by its row's revision, which the repeated last step of the rotation raised.

**Fix.** Every bar holds its time, which is also compared with the version that staged the key.

**Test.** `a_rotation_that_is_finished_again_does_not_pass_for_one_that_shut_out_a_later_host` in `crates/tallyproof/tests/fleet/restored_access.rs`.

**Cost.** None.
