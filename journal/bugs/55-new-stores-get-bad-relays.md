# 55. New stores are given quarantined or dead relays

**State:** fixed

**How it showed.** A store was moved away from three forgers, or from three dead relays. The next new store was given exactly those.

**Cause.** The layout takes the relays with the least load, and knew nothing of their state.

**Fix.** The leader tells the layout which relays are quarantined or down. They get no new path and no place at the top while there are others. They lose no path for it, since a leader that is cut off finds them all down.

**Test.** `a_new_store_is_not_given_the_dead_relays_that_another_was_moved_from` in `crates/tallyproof/tests/fleet/new_relays.rs`, and `unfit_relays_get_no_new_path_and_no_higher_place_and_lose_no_path` in `crates/registry/src/layout.rs`.

**Cost.** None. A relay is down only once the leader's pings have missed it for up to 17 s, and until then it can be chosen.

**Checked.** A new leader knew of no relay that was down, and gave the next store exactly the three dead ones. For its first 30 s it now also avoids the relays that any store was moved from. `a_new_leader_gives_no_new_store_the_dead_relays_that_another_was_moved_from` failed before that.
