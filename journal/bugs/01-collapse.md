# 1. At 400,000 agents an honest fleet falls into a storm of repeats

**State:** partly fixed

**How it showed.** Just after a start, or after a stall, no answer was `verified` for half a minute or for good. 170,000 agents on 8 cores, at 120 questions a minute, gave 0 of 70.

**Cause.** The pace rises with each lone question, until overlapping sweeps make a queue at the agents. Every layer took that for loss: relays asked again and then asked every host, and the hedge set two more relays to do the same.
Hosts that missed two sweeps were no longer waited for, so sweeps came faster still. Nothing limited the witnesses in flight, and answered sweeps went on asking for 6 s. A fresh trial on a drained fleet then beat the leader, and its successor did it all again.

**Fix.** Rules 2, 3, 5, 10 and 11 of [the protocol](../../docs/protocol.md#one-sweep).
A relay repeats only what has been through the store, and measures how far behind a store is over all sweeps. The querier keeps a window on the work in all unanswered sweeps, which falls after an overload and which followers copy.
An answer that its own load spoiled is refused. An overloaded sweep sends nothing after its answers, rests no host, blames no relay and starts no trial. Witnesses that are only held up get until the deadline.

| 400,000 agents, one run each, a little before the last change | |
|---|---|
| 24 cores, 120 a minute: from the start, after three queriers froze, and after the relays stalled | 80 of 80 in each, the slowest in 2.4 s |
| 32 cores, 1,000 a minute, loss in bursts of 200 ms, the leader and a tenth of the relays killed for 40 s | 324 to 351 a minute verified, none `suspect`, and every reply within 4.6 s. From 10 s after the load fell to 200, 94 of 94 |
| The same on the build before, with a follower killed by mistake | 90 of 96 afterwards. Trials and too small a window cost the rest, and both were changed |

The first row was not run five times, nor again on 32 cores, where it passed before the window was added. No row was run on the last commit.

Judging a sweep only by the flows that were heard missed the worst overloads. Searching a silent store later but all at once made stalls worse, and halving the first pace slowed small fleets. Cutting the window after a lone question let relays that hid much of the fleet have others refused.
Agents and relays do not drop stale requests themselves: they share no clock with the querier, and the relay needs the late replies to measure the queue.

**Test.** `questions_that_an_overloaded_fleet_cannot_finish_are_refused_and_never_suspect`, and the others on stalls, silence and longer links in `crates/protocol/tests/fleet/overload.rs`. `crates/protocol/tests/fleet/modest_load.rs` has the loads that must not be refused, and `the_other_queriers_copy_the_leaders_pace` in `crates/lab/tests/interface/forwarding.rs` the call. `so_are_those_of_a_fleet_that_is_three_times_slower_still` and `so_does_the_leader_of_a_large_fleet` are expected to fail.

**Cost.** A fleet that is behind refuses questions, some only after 3.9 s. An answer that lacks many witnesses takes all its time. A store whose link suddenly grows a second longer is listed as unheard for about 3 s.
Relays that can make most of the fleet late can turn `suspect` answers into refusals, until a question has the fleet to itself and is flagged. Queriers have a new call, which older ones refuse harmlessly. No datagram changed.

**Checked.** The window broke an ordinary use: an audit had 20 of 1,131 questions refused, at five a second on 240 hosts. Any slow spell cut the window, sweeps that only waited for a dead host filled it, and a caller in a hurry was refused at the moment when its sweep should have started (`a_caller_in_a_hurry_is_not_refused_because_other_sweeps_are_under_way`).
Hiding that also made the fleet late had nine questions in ten refused for good, and a leader on a narrow link refused them for 20 s with no trial.
Now a load of up to 12,000 hosts times queries is blamed only once it has spoiled an answer, and its poor answers start trials. Sweeps that only wait count for nothing. The 12,000 was found by trying: at 22,500 an overloaded fleet gave five `suspect` answers, and at 7,500 hiding still had most questions refused.

**Still open.** `full-size` has not passed five times of five on 32 and on 24 cores, and was not run on the last commit. A sudden load far beyond what a fleet can take can leave it over 15 s behind, with nearly all questions refused and the odd one `suspect`.
In a fleet of thousands, a leader whose own link carries one question but not the load refuses questions instead of handing over, and lateness with any other cause is taken for overload too.
