# Relays hide hosts that the path with no relay has yet to reach

**State:** partly fixed

**Found by** a model attacking that path.

**How it showed.** A `verified` 0 of 10 just after a restore, and a `verified` count that lacked part of a store which was back from an outage.

**Cause.** Silence was taken for a crash although the host had not been asked directly. A restore loses every address, and a sweep has room to call only some of a store's hosts that pass for down.

**Fix.** For three knocks after a restore, or after any start with neither saved addresses nor the leader's, an answer is `incomplete` if such hosts could move its count by 15%. A querier that started with no addresses neither saves nor passes on its few until then. One reply of a host that passed for down has its whole store asked and waited for.

**Test.** `a_querier_that_has_just_started_on_an_empty_disk_lets_no_match_be_hidden` and the two tests after it, in `crates/protocol/tests/fleet/direct_attacks.rs`. `crates/tallyproof/tests/fleet/lost_paths.rs` has real processes.

**Cost.** For 75 s after such a start, small counts are `incomplete` while any host in scope is dead. A host's return has one answer wait about 0.4 s for its dead neighbours.

**Still open.** Three cases need the path to be blocked or flooded. In each, the answer lists the hosts, warns that the path was down, and has an interval that holds them, which is all that both readings allow.

- Hidden matches give the querier the same bytes as dead hosts that do not match, as `hidden_matches_give_the_querier_the_same_bytes_as_dead_hosts_that_do_not_match` shows. We built the rule above for sweeps whose canaries show that a known path is down. Of 100 small counts on an honest fleet of 1,200 with a few dead hosts, all stayed `verified` at 20% loss. But only 80 did if the path lost as much in bursts of 200 ms, and none once a firewall had closed it. All 100 do without the rule, so it was undone. `matches_cannot_be_hidden_while_the_path_is_flooded` is expected to fail.
- A host that is 0.3 s late, and hidden by one relay, is such a host until its receipt comes. We built the longer wait for any missing host that has no path. Hosts that were 0.5 s late were then counted, but not all that were 0.7 s late. And an answer after any crash took 1.0 s where 0.47 s is usual, which fails `a_host_that_has_just_died_is_listed_and_costs_little_time`. So it was undone. `one_relay_cannot_hide_a_slightly_late_host_where_the_path_is_blocked` is expected to fail.
- A rewording of an outbreak that has been pushed out of memory: [two histories leave the same memory](11-rewording-forgets-hidden-matches.md). [Only its own token can now push it out](r3-k15-flood-pushes-out-an-outbreak.md).

**Since then,** [a later rule](../whose-word-excuses-silence.md) has narrowed what was left, and replaced those tests.
