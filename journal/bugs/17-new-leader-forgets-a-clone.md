# 17. A new leader forgets a clone

**State:** fixed by [a key for each run](../runs.md). A copy now proves itself to its original through any one relay, and the unchecked agents and roll calls below are gone. The rest of this entry is from before that.

**How it showed.** One answer warned of a clone, the leader was killed, and the next answers called its host clean. A copy that started while there was no majority answered beside its original, and either one's "no" hid the other's match. By reading, a clone was also forgotten after ten minutes without queriers, and so was a host's 21st.

**Cause.** Agents that were waiting to start were only in the leader's memory, and leases of clones ran by the wall clock. Without a leader nobody noted a waiting agent at all. After 10 s it answered as if it had leave, and its later notice was taken with no check.

**Fix.** The leader saves the waiting agents in the ledger, and the next takes them over before it sweeps. A clone's lease ends when one leader has watched it go unrenewed for ten minutes, and clones that find no room share one more. That did not outlast an outage, so four rules follow.

1. An agent without leave is *unchecked*: it matches or fails, and never says no. That ends when its notice is saved, or when its relays have seen its key at one address for two keepalives, or for 50 s without a sweep, since any other agent is then greeting them every 23 s. So an ordinary host is counted in full even if the outage lasts.
2. An agent tries every querier in turn. Each remembers it, doubts its host if another run is on, and tells the next leader (`clones/unjudged.rs`), which holds its first answers after an outage for 0.5 s to hear that.
3. An unchecked agent with a rival must fall silent and be listened for. It has taken the other's links, so only a sweep from after the other's next hello can show that it is alone.
4. After an outage the leader asks a *roll call* (`asking/roll_call.rs`), on which only unchecked agents fail. It counts them, and the next tells them to give notice, spread so that 2,000 call each second. Calling at the first sweep of any kind was rejected, since all 400,000 might.

At first the doubt lapsed for the one question in progress as the leader began to listen, which a run at the default keepalive found. Keeping such an agent silent was rejected, since a host whose HTTPS is blocked would never be counted.

**Why no fix is possible.** What is left is a copy from which nothing has reached any querier, and which some relay has not shown to the original. The original and the queriers then receive exactly what they would if there were no copy and the other relays lied. There the right answer is "no", and believing them would let one relay fail a whole store unblamed. After an outage of all the queriers, that lasts until the copy's next call. A copy cannot know that it is one, so every agent that started in the outage must call as soon. That may be all 400,000, which is already 6,700 signed calls a second when spread over a minute. For the same reason the cost cannot be nil: until it has called, a host that started in the outage has seen just what a copy would.

**Test.** `a_new_leader_doubts_a_host_whose_copy_was_waiting_to_start`, `a_host_whose_copy_starts_while_there_is_no_majority_is_in_doubt`, `the_next_leader_doubts_a_host_whose_copy_asked_only_during_an_outage`, `a_copy_that_reaches_no_querier_never_says_no_for_its_original`, `a_host_stops_saying_no_once_all_its_relays_have_shown_it_a_copy` and `a_copy_that_started_in_an_outage_is_found_after_it_and_hosts_that_restarted_are_counted` in `crates/tallyproof/tests/fleet/clones.rs`, and the unit tests in `crates/membership/src/clones/`, `crates/agent/src/notices.rs` and `crates/protocol/src/agent/uplink.rs`. `the_match_of_a_copy_that_reaches_no_querier_and_only_one_relay_is_not_missed` is expected to fail. The roll call has `queriers_that_come_back_to_a_large_fleet_call_on_an_agent_that_started_without_leave` in `crates/lab/tests/interface/real_agent.rs`.

**Cost.** A host that starts during an outage fails the questions that it does not match until it is called on: two sweeps and a second after the outage, and a second more for each 2,000 hosts that are unchecked or unheard, but never over 75 s. If most of a question's scope does, the answer is `incomplete`. One that had crashed is in doubt meanwhile, and then silent for about 40 s. A host that has run for a minute with no querier sweeping pays neither. Up to seven more sweeps after an outage. A new table, `newcomers`, and `?unchecked=true` on a notice. Agents of earlier releases fail a roll call, which only spreads the calls more. Until the leader is upgraded, other queriers cannot put a waiting agent to it.

**Checked.** Two holes, both mended. A copy with no HTTPS that had once seemed alone, as when its original was frozen, said no for good, and a real run saved a false 0 for each machine in turn. Now a relay's word of a move makes it unchecked again. And the first argument overlooked that relays tell the original: it gets a welcome for another run's hello, and then one that gives its link back. When every relay that answers has shown that, it too fails what it does not match, for five keepalives. The same run then saved none. A copy that only one querier knew of was doubted from the first answer after each of five outages. Ten agents that lost power with the queriers gave no wrong answer, but were silent for 30 s after a 15 s outage, against 10 s after a brief one. The allowance for slow hellos in a store of thousands had two gaps, both mended: the leader stopped listening after 60 s, which could be before the first sweep that might hear the original, and an unchecked agent made no such allowance. After a 70 s outage of a fleet of 20,000, six hosts that had started in it, two after a crash, said no in the first answer, and a copy was doubted throughout and then found. The 50 s also applied to an agent that got sweeps through relays that its store had left, although its original then greets them no more often. Now only a lack of all sweeps counts (`an_agent_is_alone_no_sooner_for_getting_its_sweeps_through_old_relays`). That test, the agent's tests of the roll call and of the 50 s, and the querier's of how the calls are spread, each fail with their rule taken out. Among 40,000 hosts on four busy cores, those that had started in a 30 s outage failed questions for 10 s with the roll call, against 18 s without. After a 45 s outage, on starved cores, it was 13 and 24 s against 31 and 36 s. In the slower of those the first question was refused as one too many, perhaps because of the roll call.

**Still open.** The match of an exact copy of a disk can be missed until the copy has reached a querier, or has reached all its relays and they have told the original. If all the queriers were down when it started, the first waits for two sweeps after they are back, and up to 75 s if much of a large fleet started with it or is unheard.
