# 1. At 400,000 agents an honest fleet falls into a storm of repeats

**State:** partly fixed

**How it showed.** Just after a start, or after a stall, no answer was `verified` for half a minute or for good. 170,000 agents on 8 cores, at 120 questions a minute, gave 0 of 70.

**Cause.** The pace rises with each lone question, until overlapping sweeps make a queue at the agents. Every layer took that for loss: relays asked again and then asked every host, and the hedge set two more relays to do the same.
Hosts that missed two sweeps were no longer waited for, so sweeps came faster still. Nothing limited the witnesses in flight, and answered sweeps went on asking for 6 s. A fresh trial on a drained fleet then beat the leader, and its successor did it all again.

**Fix.** Rules 2, 3, 5, 10 and 11 of [the protocol](../../docs/protocol.md#one-sweep).
A relay repeats only what has been through the store, and measures how far behind a store is over all sweeps. The querier keeps a window on the work in all unanswered sweeps, which falls after an overload and which followers copy.
An answer that its own load spoiled is refused. An overloaded sweep sends nothing after its answers, rests no host, blames no relay and starts no trial. Witnesses that are only held up get until the deadline.

Trials then turned out to be a loop of their own. With loss in bursts, or dead top relays, nearly every answer lacks a few witnesses. That started a trial every 4 or 5 s, each a whole sweep more, which spoiled the answers that started the next.
By rule 12 a fleet with no room holds a trial only on evidence against the leader. One such sign is that its own link drops the spare copies of replies.

| 400,000 agents | |
|---|---|
| 120 a minute: from the start, after three queriers froze, and after the relays stalled. Before rule 12 | 240 of 240, three times on 32 cores and twice on 24. The slowest took 3.5 s |
| The same with rule 12, once on 32 cores | 240 of 240, the slowest in 1.9 s |
| 1,000 a minute with loss in bursts of 200 ms, the leader and a tenth of the relays killed, and then 200 a minute. An early build | 324 to 351 a minute verified. From 10 s after the load fell, 94 of 94 |
| The same just before rule 12 | 106 to 146 a minute, and then 67 of 103 |
| With rule 12, and the sign from pongs that is described below. Compilers had a share of the cores | 200 to 268 a minute, with no trial for 77 s, and then 31 of 115. Two answers were `suspect`, none was wrong, and all came within 4.6 s |
| With rule 12 on an otherwise idle machine, under the fault for 40 s, and with sweeps held back as below | 324 to 381 a minute, and then 109 of 109, all within 4.7 s |
| The same fleet for 40 s more at 200 a minute, with nothing held back, which is how it now runs | 127 of 133. The other six were refused together in its first seconds |

That load takes three quarters of the machine or more, so the result depends on having all of it. Holding each sweep back until its oldest question must start left the sweeps as far apart as before, and was not kept.
Nor was starting every sweep while the answers are still good: with both, a run of 75,000 agents on six cores had a `suspect` answer, and 12 of 107 refused against 14 of 89.

Judging a sweep only by the flows that were heard missed the worst overloads. Searching a silent store later but all at once made stalls worse, and halving the first pace slowed small fleets. Cutting the window after a lone question let relays that hid much of the fleet have others refused.
Counting only unreplied work against the window, with a floor of a dozen queries, let sweeps overlap that were all spoiled. Cutting it only after a spoiled answer gave `suspect` answers.
Late pongs show a link that queues, but relays on an overloaded machine seem to have given them too, and the lead moved for nothing. That was undone.
For a sudden load, sharing the witnesses among relays and repeating only a few stores' changed little: most of the backlog is sent in the first second, before any reply shows it.
Agents and relays do not drop stale requests themselves: they share no clock with the querier, and the relay needs the late replies to measure the queue.

**Test.** `questions_that_an_overloaded_fleet_cannot_finish_are_refused_and_never_suspect`, and the others on stalls, silence and longer links in `crates/protocol/tests/fleet/overload.rs`. `crates/protocol/tests/fleet/modest_load.rs` has the loads that must not be refused, and `the_other_queriers_copy_the_leaders_pace` in `crates/lab/tests/interface/forwarding.rs` the call. `a_few_late_witnesses_start_no_trial_in_a_fleet_that_has_no_room_for_one` and `a_store_that_is_lost_with_a_top_relay_starts_one_there_only_if_it_stays_lost` show rule 12. `so_are_those_of_a_fleet_that_is_three_times_slower_still`, `so_does_the_leader_of_a_large_fleet` and `nor_has_a_larger_fleet_that_stays_slow` are expected to fail.

**Cost.** A fleet that is behind refuses questions, some only after 3.9 s. An answer that lacks many witnesses takes all its time. A store whose link suddenly grows a second longer is listed as unheard for about 3 s.
Relays that can make most of the fleet late can turn `suspect` answers into refusals, but a question that has the fleet to itself is flagged. A large, busy fleet holds no early trial for a fault that neither pings nor lost copies show. Queriers have a new call, which older ones refuse harmlessly. No datagram changed.

**Checked.** The window broke an ordinary use, with 20 of 1,131 questions refused on 240 hosts (`a_caller_in_a_hurry_is_not_refused_because_other_sweeps_are_under_way`), and hiding that made the fleet late had most questions refused for good.
So a load of up to 12,000 hosts times queries is blamed only once it has spoiled an answer. That figure was found by trying, and protects only fleets of about a thousand hosts.
Other terms, seeds and sizes then gave 3 to 14 `suspect` answers in five overloads of ten. Each was a small sweep that queued behind earlier ones, and was judged by its own load. Such a sweep is now refused too, but cuts no window, so hiding cannot keep that going (`nor_are_those_whose_sweep_queues_behind_the_ones_that_were_too_much`).
Under rule 12 a leader whose link was slow and lost six stores saved `suspect` answers with no further trial. Now only a refusal is excused (`answers_that_are_saved_as_suspect_start_one_however_late_the_other_replies_are`).
One top relay could fake a full link, and so bring back the trials, or mask one. It now takes most of them (`a_few_top_relays_can_neither_fake_a_full_link_nor_hide_one`, which fails under the old rule).
Another checker read those three fixes, and ran their tests with the rest of the suite. One top relay could still mask a full link, by sending copies of its own replies in the others' names (`a_top_relay_cannot_mask_a_full_link_with_copies_in_the_names_of_the_others`, which fails without the fix). A copy now counts only for the relay that sent the first.
With a term set, the test of hiding has late refusals in about half of twelve terms, whether or not relays serve present sweeps first. No relay took an open sweep for a past one, in those runs or in eight on DSL.
The cause is here: after a lone question has been flagged, no answer is withheld, but the window stays small and questions are refused in the queue. To lift it then would also lift it in a fleet that is so far behind that a lone question fails, and was not tried.
`so_it_is_in_any_term` and `hiding_in_a_larger_late_fleet_has_few_questions_refused_in_the_end` are expected to fail.

**Still open.** At 400,000 agents on one machine, with loss in bursts and a tenth of the relays dead, a few of 200 questions a minute are still refused, where none should be, and most can be if other programs share the machine. A sudden load far beyond what a fleet can take can leave it over 15 s behind, with nearly all questions refused and the odd one `suspect`.
In a fleet of thousands, a leader whose own link queues the replies, and drops few, refuses questions instead of handing over, and lateness with any other cause is taken for overload too.
Relays that make most stores late and hide hosts can keep nine questions in ten refused, at five a second. The answers that are given are `suspect`.
