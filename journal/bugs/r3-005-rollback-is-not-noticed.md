# A rollback of every disk is not noticed

**State:** fixed.

**Found by.** A model following up a design review.

**How it showed.** All queriers started from snapshots. A revoked admin token worked, and a later host was a certain 0.

**Cause.** Only `ledger restore` set the mark.

**Fix.** [Stamps](r3-003-empty-queriers-overwrite-keepsakes.md) show the loss. So that nothing is served before the first one comes, queriers that have all started afresh wait until most keepers have called.

**Test.** `disks_that_are_all_rolled_back_honour_no_revoked_token_and_rule_out_no_later_host` in `crates/tallyproof/tests/fleet/rollbacks.rs`.

**Cost.** After a restart of every querier, serving waits for the keepers, who call four times a second. If most are down, it waits 3 s.

**Still open.** If no keeper calls in those 3 s, the old disks are served until one does, or a later node shows its certificate. Waiting longer would make every restart depend on 16 untrusted machines. A rollback that loses only answers and check-ins, and no term, session or kept change, is not noticed.
