# 59. One bit in the journal undoes a revocation

**State:** fixed

**How it showed.** After one bit of a batch's sequence number was flipped, that querier accepted a revoked token for good.

**Cause.** The batch's checksum leaves the number out, and a raised number puts an old row above every later write.

**Fix.** Before opening, the numbers in the journals must rise. A store in which they do not is damaged, and is refilled.

**Test.** `a_wrong_sequence_number_in_the_journal_is_damage` in `crates/ledger/src/store/tests.rs`.

**Cost.** None beyond that of bug 58.

**Checked.** The power cuts of bug 58 gave no false alarm about the order of writes, across restarts, compactions and new journals.
