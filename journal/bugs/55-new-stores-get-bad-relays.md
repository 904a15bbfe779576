# 55. New stores are given quarantined or dead relays

**State:** fixed

**How it showed.** A store was moved away from three forgers, or from three dead relays. The next new store was given exactly those.

**Cause.** The layout takes the relays with the least load, and knew nothing of their state.

**Fix.** Before a version that lays paths, the leader pings every relay. Those that do not answer, and those in quarantine, get no new path and no place at the top while there are others. They lose no path for it, since a leader that is cut off finds them all down. Going by the routine pings was tried first, but those take up to 17 s to find a dead relay, and a new leader has none.

**Test.** `a_new_store_is_not_given_relays_that_have_only_just_died`, `a_new_store_is_not_given_the_dead_relays_that_another_was_moved_from` and `a_new_leader_gives_no_new_store_the_dead_relays_that_another_was_moved_from` in `crates/tallyproof/tests/fleet/new_relays.rs`, and `unfit_relays_get_no_new_path_and_no_higher_place_and_lose_no_path` in `crates/registry/src/layout.rs`.

**Cost.** A version that adds a store or changes a relay takes 0.1 to 1.5 s longer, or 6 s while too few relays answer for a store, and a ping to each relay.

**Checked.** A live relay that stalled for 1.5 s passed for dead, and a dead one was chosen in its place. While too few answer for one store, the leader now waits for up to 6 s, and `store move` for 3.5 s. `a_new_store_is_given_a_relay_that_stalls_for_two_seconds_rather_than_a_dead_one` failed before that.
