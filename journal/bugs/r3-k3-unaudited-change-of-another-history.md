# A disk with an unaudited change of another history passes for an old one

**State:** fixed.

**Found by** a model working on [resumed snapshots](../resumed-snapshots.md).

**How it showed.** After a rollback, a disk whose only difference was a change such as a batch of check-ins was overwritten, if the others had made 16,384 changes since.

**Cause.** Such changes were compared by their receipts, and only that many are kept.

**Fix.** Four bytes of every change's receipt are kept for ever, in the table `ledger.trail`, and disks are compared by those too.

**Test.** `any_change_of_another_history_shows_for_ever` in `crates/ledger/src/store/tests.rs`.

**Cost.** Under 5 bytes a change on each disk, and one more small row written with each. Changes from before the upgrade have no trace.
