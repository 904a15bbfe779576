# Relays hide hosts that the path with no relay has yet to reach

**State:** partly fixed

**Found by** a model attacking that path.

**How it showed.** A `verified` 0 of 10 just after a restore, and a `verified` count that lacked part of a store which was back from an outage.

**Cause.** Silence was taken for a crash although the host had not been asked directly. A restore loses every address, and a sweep has room to call only some of a store's hosts that pass for down.

**Fix.** For three knocks after a restore, or after any start with neither saved addresses nor the leader's, an answer is `incomplete` if such hosts could move its count by 15%. A querier that started with no addresses neither saves nor passes on its few until then. One reply of a host that passed for down has its whole store asked and waited for.

**Test.** `a_querier_that_has_just_started_on_an_empty_disk_lets_no_match_be_hidden` and the two tests after it, in `crates/protocol/tests/fleet/direct_attacks.rs`. `crates/tallyproof/tests/fleet/lost_paths.rs` has real processes.

**Cost.** For 75 s after such a start, small counts are `incomplete` while any host in scope is dead. A host's return has one answer wait about 0.4 s for its dead neighbours.

**Still open.** Three cases need the path to be blocked or flooded. In each, the answer lists the hosts, warns that the path was down, and has an interval that holds them, which is all that both readings allow.

- Hidden matches give the querier the same bytes as dead hosts that do not match, as `hidden_matches_give_the_querier_the_same_bytes_as_dead_hosts_that_do_not_match` shows. The rule above would end `verified` for every small count in a fleet whose firewall blocks the path, so it was not extended.
- A host that is 0.3 s late, and hidden by one relay, is such a host until its receipt comes. A longer wait only moves that limit, and was not built.
- A rewording of an outbreak that has been pushed out of memory: [two histories leave the same memory](11-rewording-forgets-hidden-matches.md). [Only its own token can now push it out](r3-k15-flood-pushes-out-an-outbreak.md).
