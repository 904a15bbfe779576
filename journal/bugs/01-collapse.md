# 1. At 400,000 agents an honest fleet falls into a storm of repeats

**State:** partly fixed

**How it showed.** Just after a start, or after a stall, no answer was `verified` for half a minute or for good. 170,000 agents on 8 cores, at 120 questions a minute, gave 0 of 70.

**Cause.** The pace rose with each lone question, until overlapping sweeps made a queue at the agents. Every layer took that for loss, and asked again. Hosts that missed two sweeps were no longer waited for, so sweeps came faster still.
A fresh trial on a drained fleet then beat the leader, and its successor did it all again. With loss in bursts, trials were a loop of their own: each is a whole sweep more, which spoiled the answers that started the next.

**Fix.** Rules 2, 3, 5, 10, 11 and 12 of [the protocol](../../docs/protocol.md#one-sweep).

- A relay repeats only what has been through the store, and measures how far behind a store is over all sweeps.
- The querier keeps a window on the work in flight, which falls after an overload and which followers copy. An answer that its own load spoiled is refused.
- An overloaded sweep sends nothing after its answers, rests no host and blames no relay. A fleet with no room holds a trial only on evidence against the leader.
- A small load is blamed only once it has spoiled an answer. The figure of 12,000 hosts times queries was found by trying.

| 400,000 agents | |
|---|---|
| 120 a minute: from the start, after three queriers froze, and after the relays stalled. Before rule 12 | 240 of 240, three times on 32 cores and twice on 24. The slowest took 3.5 s |
| The same with rule 12, on the last protocol | 240 of 240, twice on 32 cores and twice on 24 |
| 1,000 a minute with loss in bursts of 200 ms, the leader and a tenth of the relays killed, and then 200 a minute. An early build | 324 to 351 a minute verified. From 10 s after the load fell, 94 of 94 |
| The same just before rule 12 | 106 to 146 a minute, and then 67 of 103 |
| With rule 12, and late pongs as a sign of a full link. Compilers had a share of the cores | 200 to 268 a minute, with no trial for 77 s, and then 31 of 115. Two answers were `suspect`, none was wrong, and all came within 4.6 s |
| With rule 12 on an otherwise idle machine, under the fault for 40 s, and with sweeps held back as below | 324 to 381 a minute, and then 109 of 109, all within 4.7 s |
| The same fleet for 40 s more at 200 a minute, with nothing held back, which is how it now runs | 127 of 133. The other six were refused together in its first seconds |
| `8b89a3d` on an idle machine, once, under the fault for 60 s | 552 to 584 a minute, and then 102 of 102, all within 4.3 s |
| The last code, once, in the same way | 226 to 352 a minute, and then 92 of 97, all within 4.5 s. Before the fault, 67 of 250 were verified and one was `suspect`. Whether this is chance or the later fixes is not known |

That load takes three quarters of the machine or more, so the result depends on having all of it.

These attempts failed:

- Holding each sweep back until its oldest question must start left the sweeps as far apart as before. With that, and every sweep started while the answers were good, 75,000 agents on six cores had a `suspect` answer, and 12 of 107 refused against 14 of 89.
- Judging a sweep only by the flows that were heard missed the worst overloads.
- Searching a silent store later but all at once made stalls worse, and halving the first pace slowed small fleets.
- Cutting the window after a lone question let hiding have others refused, and cutting it only after a spoiled answer gave `suspect` answers.
- Counting only unreplied work against the window, with a floor of a dozen queries, let sweeps overlap that were all spoiled.
- Late pongs show a link that queues, but relays on an overloaded machine seem to have given them too, and the lead moved for nothing.
- For a sudden load, sharing the witnesses among relays and repeating only a few stores' changed little: most of the backlog is sent in the first second, before any reply shows it.
- Agents and relays cannot drop stale requests: they share no clock with the querier, and the relay needs the late replies to measure the queue. They [now drop some](r4-ended-sweeps-were-served.md) with no clock.
- Sparing the window once a lone question has been flagged changed almost nothing, since at five questions a second there may never be a lone one.
- Letting the load off after one light sweep, by the missing hosts alone, lengthened the mean queue of an honest fleet with an outage by half. A bolder form left a slower one 94 s behind, and not 37.
- Letting it off while sweeps are just as late as a light one was, and lack just as many hosts, ended the refusals in two tests of hiding. It was undone, since an honest machine that is far behind looks the same: see below.

**Why no fix is possible** for hiding that imitates a queue. Relays that can make most stores late can also time each reply just as a slow, honest fleet with an outage would. That fleet must be asked less, or it falls ever further behind, and the querier gets the same datagrams from both.
So such relays can always have most questions refused. The answers that are given are still flagged.

**Test.** `questions_that_an_overloaded_fleet_cannot_finish_are_refused_and_never_suspect`, and the others on stalls, silence, trials and longer links in `crates/protocol/tests/fleet/overload.rs`. `crates/protocol/tests/fleet/modest_load.rs` has the loads that must not be refused. `the_other_queriers_copy_the_leaders_pace` in `crates/lab/tests/interface/forwarding.rs` shows the call.
`so_are_those_of_a_fleet_that_is_three_times_slower_still`, `so_does_the_leader_of_a_large_fleet`, `nor_has_a_larger_fleet_that_stays_slow`, `so_it_is_in_any_term` and `hiding_in_a_larger_late_fleet_has_few_questions_refused_in_the_end` are expected to fail.

**Cost.** A fleet that is behind refuses questions, some only after 3.9 s. An answer that lacks many witnesses takes all its time. A store whose link suddenly grows a second longer is listed as unheard for about 3 s.
A large, busy fleet holds no early trial for a fault that neither pings nor lost copies show. Queriers have a new call, which older ones refuse harmlessly. No datagram changed.
Relays that can make most of the fleet late can turn `suspect` answers into refusals, but a question that has the fleet to itself is flagged.

**Checked.** Checks found these faults in the fix, and each is mended.

- The window refused 20 of 1,131 questions on 240 hosts (`a_caller_in_a_hurry_is_not_refused_because_other_sweeps_are_under_way`).
- A small sweep that queued behind earlier ones was judged by its own load, and was `suspect` (`nor_are_those_whose_sweep_queues_behind_the_ones_that_were_too_much`).
- A leader with a slow link saved `suspect` answers with no further trial (`answers_that_are_saved_as_suspect_start_one_however_late_the_other_replies_are`).
- One top relay could fake a full link, or mask one (`a_few_top_relays_can_neither_fake_a_full_link_nor_hide_one`, `a_top_relay_cannot_mask_a_full_link_with_copies_in_the_names_of_the_others`).
- The rule for steady hiding harmed honest fleets of 1,500 hosts that were 400 or 600 ms late, when a machine with a fifth of them stalled for 10 s and stayed slow. In seven runs of 150 questions it gave 26 to 66 `suspect` answers, against 6 to 42 without it. In two of them, 26 and 29 of the next 30 were `suspect` too, at one a second, against 2 and 3. It also did little where a fifth of 3,000 hosts were missing and the rest 800 ms late. So it was undone (`one_machine_that_stalls_in_a_late_fleet_is_not_taken_for_hiding` fails with it).

**Still open.** At 400,000 agents on one machine, with loss in bursts and a tenth of the relays dead, a few of 200 questions a minute can be refused, as 5 of 97 were in the latest run, and most can be if other programs share the machine. A sudden load far beyond what a fleet can take can leave it over 15 s behind, with nearly all questions refused and the odd one `suspect`. [A later trace](r4-light-sweeps-bury-a-slow-fleet.md) shows why.
In a fleet of thousands, a leader whose own link queues the replies, and drops few, refuses questions instead of handing over, and lateness with any other cause is taken for overload too.
Relays that make most stores late and hide hosts can keep nine questions in ten refused, at five a second. The answers that are given are `suspect`.
