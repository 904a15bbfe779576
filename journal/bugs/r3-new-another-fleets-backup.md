# Another fleet's backup destroys the keepsakes

**State:** fixed.

**Found by.** A model testing the operator's tools.

**How it showed.** The wrong backup was restored first. Within a minute every keeper had deleted its keepsake.

**Cause.** A relay took any refusal to readmit it for its removal.

**Fix.** It deletes its keepsake only once a ledger with no mark has seen the stamp, and has dismissed it. A ledger that has no term in common with a keepsake stays unfinished, and says why.

**Test.** `another_fleets_backup_leaves_the_keepsakes_for_the_right_one` in `crates/tallyproof/tests/fleet/restored_access.rs`.

**Cost.** A backup that is over 4,096 elections old needs `restore confirm`.
