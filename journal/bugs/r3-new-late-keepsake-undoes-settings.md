# A late keepsake undoes a setting

**State:** fixed

**Found by** a model testing restores.

**How it showed.** The relays reached restored queriers over 15 s late. A tolerance that an admin had set meanwhile went back to its earlier value.

**Cause.** This round made keepsakes bring back settings, LANs and moves, and they did so whatever had been chosen since.

**Fix.** A choice stays out if the audit log shows that the same setting, store or relay has been changed since the restore. If the two tolerances then clash, the earlier gives way. A first fix dropped every kept setting then, which another tester found.

**Test.** `a_keepsake_that_comes_late_undoes_no_setting_that_was_chosen_meanwhile` in `crates/tallyproof/tests/fleet/restored_choices.rs`.

**Left.** Choosing the value that the backup already has makes no edit, so the keepsake's still replaces it.

**Cost.** Each step of a recovery reads the audit log back to the restore.
