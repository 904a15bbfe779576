# Changes that are made before any keepsake is back reach none

**State:** partly fixed

**Found by.** It was what [two](r3-new-changes-while-a-restore-waits.md) [fixes](r3-new-changes-while-keepsakes-are-missing.md) left open.

**How it showed.** In a restore, the only keeper that ran had lost its keepsake. An admin revoked a token and changed a setting. A second restore, with the other keepers, had neither.

**Cause.** Nothing was handed out until a keepsake had been read, and a keeper had vouched. And where two keepsakes were of different histories, the earlier one's settings were applied last.

**Fix.** Once a restore waits for an admin, a keeper that has nothing to lose is given a keepsake, which says that it may be stale. That also lists what people have chosen since the restore, and an earlier keepsake yields to it.

**Test.** `changes_before_any_keepsake_is_back_outlast_the_next_restore` in `crates/tallyproof/tests/fleet/restored_access.rs`.

**Cost.** A second restore that finds such a keepsake waits for `restore confirm`. During a restore, making a keepsake reads the audit log back to its start.

**Still open.** No keeper takes a change while the restore is still collecting or applying keepsakes, which is for up to a minute. Nor does one whose keepsake the queriers cannot read, until they have read another. Each such change warns. `a_revocation_while_the_only_keeper_holds_an_unreadable_keepsake_outlasts_the_next_restore` is expected to fail.

A second keepsake beside the first, or one that encloses it, was worked out on paper and not built. One that is made in the middle of a recovery claims to know the first's history, and lacks its hosts and settings, so the next restore would skip those. It would have to be a list of changes, where a keepsake is a state.
