# A rolling upgrade with the keepers down verifies nothing

**State:** fixed.

**Found by** a model reading the fix of [unvouched rollbacks](r3-new-nobody-vouched-for-a-rollback.md), as a lead. Another showed it by upgrading from `9816bd34`.

**How it showed.** The 16 oldest relays were down, and the queriers were upgraded one at a time. Every interval then ended at 4,294,967,295, and answers said that every querier had restarted, though a majority had run throughout.

**Cause.** An earlier release's ledger has no row that says that it was vouched for.

**Fix.** A querier that joins running ones, and finds no such row, writes it. Queriers that start afresh and find none write that a word is awaited. So a rollback to disks from before the upgrade is not vouched for by a rolling restart afterwards.

**Test.** `a_rolling_upgrade_needs_no_keeper` and the test after it, in `crates/tallyproof/tests/fleet/roll_call.rs`.

**Cost.** One more row. Disks that were rolled back under the earlier release are trusted after the upgrade, as they were before it, until a keeper shows a later keepsake.
