# 17. A new leader forgets a clone

**State:** fixed

**How it showed.** One answer warned of a clone, the leader was killed, and the next answers called its host clean. By reading, a clone was also forgotten after ten minutes without queriers, and so was a host's 21st.

**Cause.** Agents that were waiting to start were only in the leader's memory. A new leader also judged them by saved answers, in which a doubted host is listed as unheard. Leases of clones ran by the wall clock.

**Fix.** The leader saves the waiting agents in the ledger before it replies to one, and the next takes them over before it sweeps. It lets one in only by a sweep of its own. A clone's lease ends when one leader has watched it go unrenewed for ten minutes. Clones that find no room share one more lease.

**Test.** `a_new_leader_doubts_a_host_whose_copy_was_waiting_to_start` and `a_clone_that_found_no_room_in_the_list_outlasts_those_that_did` in `crates/tallyproof/tests/fleet/clones.rs`, and the unit tests in `crates/querier/src/fleet/clones/`.

**Cost.** A new table, `newcomers`, with a shared write when an agent restarts after a crash. An unplugged clone stays listed for longer if the lead moves. The queriers' call about a waiting agent has lost a field, so an upgraded querier cannot put it to an older leader.
