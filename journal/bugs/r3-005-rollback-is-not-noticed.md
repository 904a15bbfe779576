# A rollback of every disk is not noticed

**State:** fixed.

**Found by.** A model following up a design review.

**How it showed.** All queriers started from snapshots. A revoked admin token worked, and a later host was a certain 0.

**Cause.** Only `ledger restore` set the mark.

**Fix.** [Stamps](r3-003-empty-queriers-overwrite-keepsakes.md) show the loss. So that nothing is served before the first one comes, queriers that have all started afresh wait until most keepers have called.

**Test.** `disks_that_are_all_rolled_back_honour_no_revoked_token_and_rule_out_no_later_host` in `crates/tallyproof/tests/fleet/rollbacks.rs`.

**Cost.** After a restart of every querier, serving waits for the keepers, who call four times a second. If most are down, it waits 3 s.

**Second fix.** If no keeper called in those 3 s, answers were verified from the old disks. They are now `incomplete` until one keeper has called, or none is left in the registry. One is enough, so that no minority of relays can hold answers up. Its test is `rolled_back_queriers_verify_nothing_until_a_keeper_has_called`.

**Third fix.** Meanwhile a token that was revoked since the snapshot still worked. Now only the first admin's does, as in a restore without keepsakes. If the disks say that this one has ended, any admin's does, so that no restart locks every admin out. The tests are in `roll_call.rs`, from `rolled_back_queriers_honour_no_revoked_token_before_a_keeper_has_called` on.

**Its cost.** After a restart of every querier while all 16 keepers are down, other tokens and sessions get 503, even for saved answers and metrics, until a keeper calls or an admin runs `restore confirm`. Disks from before any keeper showed a keepsake to this release refuse no token, so that setting up and upgrading need no extra step.

**Fixed since** by [the gate](../vouching.md): the token that was let in could itself have been revoked.

**Fourth fix.** A rollback to snapshots of running queriers was not noticed if it lost only answers. While answers are saved, the leader now writes a row every 10 s, which makes a new keepsake. The test is `a_rollback_that_loses_only_an_answer_is_noticed`. Each keeper fetches and syncs that keepsake, so the pause grows by a second for every 10 kB of it, to a few minutes in a large fleet.

**Also open.** A rollback that loses only answers since the last such row is still not noticed. Only waiting for the relays before each reply would close that, and they could then hold answers up. `a_rollback_that_loses_only_an_answer_that_no_keeper_has_heard_of_is_noticed` is expected to fail.
