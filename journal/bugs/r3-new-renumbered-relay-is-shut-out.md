# A relay with another ID is shut out after a restore

**State:** fixed

**Found by** a model testing restores.

**How it showed.** It enrolled after the backup and before a rotation, and was down during the restore. It was then refused, since a retired key had signed its certificate. After a start on empty disks, that could strike every relay.

**Cause.** It must ask for readmission to learn its ID, and that demanded a current key even of a member.

**Fix.** A retired key will do for a relay that the registry has under that name and key.

**Test.** `a_relay_that_a_restore_gave_another_id_gets_back_in_after_a_rotation` in `crates/tallyproof/tests/fleet/restored_choices.rs`.

**Cost.** A rotation alone no longer ends the certificate of a relay that is still in the registry.
