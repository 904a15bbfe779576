# 58. A torn last write counts as damage

**State:** fixed

**How it showed.** With one sector missing from the last, unsynced write on each of five disks, all five set their stores aside and waited for an operator.

**Cause.** The storage library cannot tell a torn write from damage. It fails on some of each, and silently cuts the journal at the rest, even if synced answers follow.

**Fix.** Each sync of the log leaves a mark in the journal. Before opening, a bad batch that a later mark covers is damage, and any other is cut off with all that follows. Cutting only a last batch would not do, since several may be unsynced.

**Test.** `torn_writes_that_were_never_synced_are_dropped` and `damage_to_what_was_synced_does_not_pass_for_a_torn_write` in `crates/ledger/src/store/tests.rs`.

**Cost.** 56 bytes for each sync, and a second reading of the journal at each start. Earlier releases ignore the marks.
