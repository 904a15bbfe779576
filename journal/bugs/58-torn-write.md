# 58. A torn last write counts as damage

**State:** fixed

**How it showed.** With one sector missing from the last, unsynced write on each of five disks, all five set their stores aside and waited for an operator.

**Cause.** The storage library cannot tell a torn write from damage. It fails on some of each, and silently cuts the journal at the rest, even if synced answers follow.

**Fix.** Each sync of the log leaves a mark in the journal. Before opening, a bad batch that a later mark covers is damage, and any other is cut off with all that follows. Cutting only a last batch would not do, since several may be unsynced.

**Test.** `torn_writes_that_were_never_synced_are_dropped` and `damage_to_what_was_synced_does_not_pass_for_a_torn_write` in `crates/ledger/src/store/tests.rs`.

**Cost.** 56 bytes for each sync, and a second reading of the journal at each start. Earlier releases ignore the marks.

**Checked.** The power of all the queriers was cut 75 times under load, on ext4 in loop devices, with five queriers and with three. Some cuts fell during a start or kept random unsynced pages, and the journals rotated. All 9,705 confirmed answers and 3,538 revocations survived, 31 torn writes were dropped, and no store was called damaged. Two rarer false alarms were found and fixed. A compaction uses up a sequence number, so a mark could seem to cover a later write: `a_write_that_slips_in_after_a_compaction_and_a_sync_may_be_torn`. The other is [a crash at the first boot](new-half-made-store.md).
