# 74. A leader that reaches less than the others keeps the lead, or blames the hosts before it gives way

**State:** partly fixed

**How it showed.** A leader on a link of 30 kB/s gave only `suspect` answers, while four sound queriers were idle. So did one whose only top relay was cut from a store. One that lost its links in mid-question saved a `suspect` answer with 3.6 s left, and gave way a moment later.

**Cause.** Reach was judged by pings alone, which pass a narrow link and see nothing below the top. Late replies to old orders counted as pongs. Nothing held an answer back for a handover that was under way.

**Fix.** A poor answer goes out only after another querier has had its try. As soon as a question is late and lacks much, another querier sweeps once, on trial, and the leader gives way if that lacks under half as much. Poor answers wait for the outcome, and are then asked again, or refused with 503 if no time is left.
A fleet that is really dark is as dark to both, so the answers stand and the lead stays. That trial vouches for later answers through a doubling pause, which ends at once if the shortfall doubles or comes back after a sound sweep. The winner of a trial takes the pause over, so relays that hide from each leader in turn move the lead ever more rarely. A leader that hears nobody at all also needs a trial before it gives way: passing the lead round a dark fleet had cut every answer short for 8 s. Only replies to a young sweep count as pongs.
A trial also tells how many top relays and stores it lacked. A leader that has lost a store with a top relay gives way to one that lacks fewer of both, and no such trial vouches for it. Such a store starts a trial while it is still sought, however small it is. It counts against the leader only if that has sought it since before the trial began, or a store that is merely late could move the lead. Likewise a top relay must have been out of reach since then, or for 0.8 s: with 180,000 agents, bursts of losses had moved the lead by chance.
An open sweep takes new notices. Hosts that switched off during it had looked like the leader's fault, beside a later trial that no longer expected them.
Two later audits each broke the promise for three questions. In one, hosts restarted during a trial and put it ahead, and the answers were refused 0.2 s before the leader's own sweep drew level. They now wait an eighth longer for that. In the other, the leader spent 1.2 s on its own sweep before it gave way, and questions that were asked again with 1.3 s left were saved as `suspect`. It now looks at its lost stores throughout that sweep. The logs do not show whether that would have been enough, and ten replays were all quick. A question that is asked again with under half its time, needs all of that and would be `suspect` is refused.
The two sweeps that are compared must have met the same fleet. An answer that has just lacked many hosts counts against the leader only if its own sweep, begun after the trial, still lacks half of them at its usual time. And a trial that began before the present spell of trouble is passed over unless pings show the fault, though never twice in a row.

Earlier attempts fell short. Trying `false` and comparing receipts missed a link that lost only witnesses. Waiting for the trial only while a top relay was out of reach missed the narrow link, and any fault in the pause, and let answers go with a second left. Counting only shortfalls beyond the tolerance as new trouble let the trial of a dark fleet vouch for the later loss of one small store, which the audit showed. Adding witnesses to receipts one for one let the hosts that are always down in a large fleet outweigh every witness.

**Test.** `a_leader_whose_links_fail_just_after_a_trial_saves_no_suspect_answer` and `a_leader_gives_way_for_one_store_although_more_hosts_than_it_has_are_down` in `crates/lab/tests/interface/forwarding.rs`. `one_poor_answer_is_a_reason_for_a_trial_while_every_ping_is_answered` and `a_querier_doubts_its_reach_well_before_it_gives_a_poor_answer` in `crates/protocol/tests/fleet/pings.rs`. `trouble_that_is_new_or_far_worse_ends_the_pause_after_a_trial` in `crates/asking/src/handover.rs`, where `they_do_so_even_if_they_let_a_sweep_through_between_the_moves` shows what is left. `a_busy_querier_whose_link_narrows_doubts_its_reach_in_time_to_ask_again` in `pings.rs` shows that a link that drops replies is told from overload, by rule 12 of [bug 1](01-collapse.md).
`it_is_a_reason_for_a_trial_while_the_store_is_still_sought` and `hosts_that_switch_off_during_a_sweep_are_no_reason_for_a_trial` in `pings.rs`, and `a_leader_that_loses_one_small_store_gives_way_in_time_to_ask_again` in `forwarding.rs`.
`an_answer_is_not_refused_while_the_leader_draws_level_with_a_trial` and `a_leader_that_finds_a_store_lost_only_after_the_trial_does_not_finish_its_own_sweep` in `handover.rs`, and `a_question_that_is_asked_again_too_late_blames_no_host_for_running_out_of_time` in `sweeper.rs` beside it, test those three rules alone, with no fleet. So do `hosts_that_come_back_just_after_a_poor_answer_do_not_move_the_lead` and `hosts_that_everybody_loses_after_a_trial_has_heard_them_do_not_move_the_lead` in `handover.rs`, where `nor_is_it_if_the_leaders_sweep_takes_a_second` shows what is left.
With real processes, 15 of 200 hosts came back during a trial, while 20 questions' times ended 0.1 s apart. The lead had moved in 6 of 8 plays, with 48 of 160 questions refused. It now moved in none of 8, and 6 were refused. When half of ten hosts were hidden during an earlier trial, 9 of 48 questions had been refused, and none of 32 is now.
With real processes, 4,000 agents and the leader's link cut to 10, 30 or 60 kB/s, 35 of 52 answers in the first 8 s were `suspect` before, and none after.

**Cost.** In two such runs 12 and 17 of the 52 were refused. While the first trial of a spell is on, `suspect` answers took up to 3.4 s instead of 1.7 s. Each spell of trouble costs one or two more sweeps, and as many after each pause. Two calls between queriers, which 0.2.0 ignores. A handover that pings do not explain can take 0.5 s longer, or one more trial. An answer that would otherwise be refused can have only 0.3 s left to be saved. A question that is asked again late can be refused although the hosts really are dark.

**What a trial cannot show.** Two queriers that miss the same hosts at the same time see just what they would if those hosts were hidden, and hiding must be reported in time. So the answers stand until the next trial, by a third querier. The same holds for a link that fails while the fleet is already dark to both, and stays as bad when that ends.

**Checked.** Audits found that a leader that had lost one small store could take 7 s to give way. With as many other hosts down it never did, since no trial lacked under half as many. Counting stores and top relays mends that. With a quarter of the fleet dark, or all of it, for 12 s, every answer was `suspect` within 3.7 s and the lead stayed, also as the fleet returned.
Before that rule, the narrow link was run again with the limit on work in flight of [bug 1](01-collapse.md), which holds no early trial. The leader then kept the lead for over 8 s in three of four scenes. Nearly all their questions were refused, and two answers were `suspect`. In two longer runs it gave way after about 5 and 7 s. With the rule, one run had all 52 verified, and the lead moved in each scene.
With a dead top relay and bursts of 100 or 400 ms, a minute of questions caused 0 and 8 trials, as before the rule for small stores, and the lead stayed. Notices that come at any point of a sweep hid no match that was heard (`a_notice_that_comes_during_a_sweep_hides_no_match_that_is_heard` in `pings.rs`).
An audit's 503s around a change of leader came from the small store and the hosts that switched off. Its 429s were for questions that had waited about 1.5 s, as the queue then allowed behind a busy sweep. A small load is no longer held back so long.
A second checker went over the longer wait and the refusal of a rushed question, and kept both. The wait also held `verified` answers, which stand anyway and only lost time for saving. They no longer wait (`a_verified_answer_gives_a_trial_none_of_its_time_for_saving`). By reading, a trial also stayed ahead if its querier died while the leader swept to compare, so that poor answers were refused until the next, up to 2 minutes later. It is now forgotten (`a_trial_does_not_stay_ahead_if_its_querier_hangs_up_before_it_is_judged`). An audit's two 503s that were put down to that refusal had [another cause](new-a-frozen-leaders-answer-is-thrown-away.md). A third undid the essential line of those two mends, and of both rules for comparing sweeps, and each one's test failed. Those tests show the rules alone, and not that they are called.
A third ran the reproductions of bugs 73 to 78 again, and all were gone, with 1 and 6 of 60 questions refused while leaders were cut off. On a starved machine that was 5 or more, with these changes and without. On 4,000 agents, all 52 questions were verified while the leader's link narrowed, and a dark fleet kept its leader.

**Why no fix is possible.** Relays can hide hosts from each leader in turn, and let a sweep through between the moves. Every querier then receives just what it would if each leader's link had failed in turn, and had been mended once it gave way. The audit plays that very history when it repeats a scene, and the promises need a handover each time. Any bound on the moves would save `suspect` answers there, where another querier hears every host. The relays gain little: each move takes a trial that they must let through, the question is asked again, and the new leader's first poor answers go out at once.

**Still open.** A busy leader whose link queues the replies, and drops few, can take that for overload, and refuse questions for 8 s or more before it gives way. Relays that can hide 2% of the fleet, five witnesses, or a store and a top relay from the leader alone can make the lead move again after each sweep that they let through. After any move, a question with under two seconds left can be refused with 503, where it would have been `suspect` or, with more time, `verified`. So can one whose time ends while a trial is ahead only because hosts have come back, if the leader's own sweep needs more than about 0.4 s longer to show that. No wrong answer is given, and the log shows each move.

**Since [takeover](../takeover.md)** there are no trials, and that page's limits replace those above.
