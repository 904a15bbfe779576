# A change of leader is taken for a rollback

**State:** fixed

**Found by.** A model testing [the relays' milestones](r4-rollback-of-minutes-is-not-noticed.md), which caused it. No release had it.

**How it showed.** The leader was paused or killed again and again while questions were asked. At the 4th pause of five queriers, and the 12th kill of three, the ledger was marked as rolled back. A restore ran, and answers were `incomplete` until it had finished.

**Cause.** The last term ended at the last entry that was applied, which could be the next leader's blank entry. That leader's mark then ended the term at its last command, one entry earlier. A milestone from between the two named a moment that the ledger seemed to have forgotten.

**Fix.** The last term ends where the next mark will end it. One function gives both.

**Test.** `a_change_of_leader_never_moves_the_end_of_a_term_back` in `crates/ledger/src/store/tests.rs`.

**Cost.** None.
