# Disks that slow down together leave the queriers with no leader

**State:** fixed

**Found by** a model testing the operator's tools.

**How it showed.** Every sync on all five queriers took 0.6 s. The leader passed the lead on, and none was elected in 40 s. 25 or 26 of 28 reads were refused. 0.3.0 kept its leader, but could not replace one either.

**Cause.** There were two.

1. A querier judged its disk by the quickest of its last three writes, and the others' in the same way. The leader writes most often, so it was the first to have three slow ones.
2. An election takes four syncs in a row, and `openraft` starts the next after a fixed 300 to 600 ms. Followers also stood 50 ms apart, so each voter saved several votes in turn, and missed the 1 s in which a vote counts.

**Fix.** A querier now tells the others of its latest write, or the one under way. For two syncs after it gives a pre-vote, and four after it saves a vote, it gives no other and does not stand. Only a longer log may overtake a pre-vote. If voters take over 0.5 s to sync, they are first asked for a vote that does not count. So the 1 s, on which recovery relies, is unchanged.

On the real programs, no leader passed the lead on, and 1 of 88 reads was refused in three fleets. With the leader killed, a read next succeeded after these times, in one run each on a busy machine:

| Each sync | 150 ms | 300 ms | 600 ms | 1 s | 1.5 s |
|---|---|---|---|---|---|
| Before | | | Not in 40 s | | |
| After | 1.6 s | 2.6 s | 5.9 s | 14.6 s | 19.7 s |

**What failed.** Three syncs after a vote were barely enough. A winner whose sync outlasts its lease takes that for a lost majority, and sends its first heartbeat only after 1.8 s. Not syncing the vote that marks a winner would avoid that and halve the syncs. It was not tried, since it changes what recovery finds on a disk.

**Test.** `a_leader_is_replaced_although_every_sync_takes_longer_than_an_elections_timeout` in `crates/ledger/tests/cluster/succession.rs`, and `the_first_querier_to_have_only_slow_writes_stays_if_the_others_have_had_one` in `crates/ledger/src/links.rs`.

**Cost.** With syncs of under 25 ms, a pre-vote's wait ends before the next follower's turn. Five failovers on sound disks took 0.07 to 0.16 s, against 0.06 to 0.23 s before. On slower disks, an election that fails is repeated a few syncs later than before. The first one does fail if the ledger has been idle since the disks slowed, because nothing has measured them.

**Limits.** A change takes several syncs and is given 2 s. So with syncs of 0.6 s or more, most changes were still refused after the election.
