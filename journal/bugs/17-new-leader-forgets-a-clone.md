# 17. A new leader forgets a clone

**State:** partly fixed

**How it showed.** One answer warned of a clone, the leader was killed, and the next answers called its host clean. By reading, a clone was also forgotten after ten minutes without queriers, and so was a host's 21st.

**Cause.** Agents that were waiting to start were only in the leader's memory. A new leader also judged them by saved answers, in which a doubted host is listed as unheard. Leases of clones ran by the wall clock.

**Fix.** The leader saves the waiting agents in the ledger before it replies to one, and the next takes them over before it sweeps. It lets one in only by a sweep of its own. A clone's lease ends when one leader has watched it go unrenewed for ten minutes. Clones that find no room share one more lease.

**Test.** `a_new_leader_doubts_a_host_whose_copy_was_waiting_to_start` and `a_clone_that_found_no_room_in_the_list_outlasts_those_that_did` in `crates/tallyproof/tests/fleet/clones.rs`, and the unit tests in `crates/querier/src/fleet/clones/`.

**Cost.** A new table, `newcomers`, with a shared write when an agent restarts after a crash. An unplugged clone stays listed for longer if the lead moves. The queriers' call about a waiting agent has lost a field, so an upgraded querier cannot put it to an older leader.

**Checked.** The fix did not outlast an outage. With two of three queriers killed, the third gave a `verified` 0 for a host whose copy had been waiting, and such answers were saved for 2 s after the others were back. Now every querier doubts the agents that its copy of the ledger lists as waiting, even one that has started without leave, and they lapse only while there is a leader to ask. So a host that restarts after a crash, just before an outage, may be doubted until 7 s after it. `a_host_whose_copy_was_waiting_to_start_stays_in_doubt_while_there_is_no_majority` failed before that. What is left is shown by `a_host_whose_copy_starts_while_there_is_no_majority_is_in_doubt`, which is expected to fail: without a majority a querier can neither record a waiting agent nor tell the others of it.

**Still open.** An exact copy of a disk that starts while the queriers have no majority is not doubted until they have one again and it has reached them. If they have none for 10 s, it answers beside its original, and the match of either can be missed. In a large fleet that can last for 75 s after the outage, even for a copy that was already waiting.
