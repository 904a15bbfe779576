# 74. A leader that reaches less than the others keeps the lead, or blames the hosts before it gives way

**State:** partly fixed

**How it showed.** A leader on a link of 30 kB/s gave only `suspect` answers, while four sound queriers were idle. So did one whose only top relay was cut from a store. One that lost its links in mid-question saved a `suspect` answer with 3.6 s left, and gave way a moment later.

**Cause.** Reach was judged by pings alone, which pass a narrow link and see nothing below the top. Late replies to old orders counted as pongs. Nothing held an answer back for a handover that was under way.

**Fix.** A leader that keeps lacking receipts or witnesses has another querier sweep once, on trial, asks the same itself, and gives way if the other lacks under half as much. A fleet that is really dark is as dark to both, so the lead stays. Only replies to a young sweep count as pongs, and a poor answer waits up to 0.8 s while another querier is ahead. One that a handover cut short, and that has no time to be asked again, is refused with 503 and not saved.
A first attempt tried `false` and compared receipts. That missed the narrow link, which passed the receipts and lost the witnesses.

**Test.** `a_leader_gives_way_when_the_only_top_relay_that_it_reaches_is_cut_from_a_store` in `crates/lab/tests/interface/forwarding.rs`. `a_querier_doubts_its_reach_while_its_link_passes_pongs_and_few_replies` and `replies_to_old_orders_do_not_hide_that_a_querier_can_no_longer_send` in `crates/protocol/tests/fleet/pings.rs`.

**Cost.** On the uneven fleet, 3 questions in 60 around a handover had no time to be asked again. While answers are poor, one or two more sweeps after pauses that double from 5 s to 2 minutes. Two new calls between queriers, which 0.2.0 ignores. A poor answer that waits for a trial comes later, but within its time.

**Checked.** [The audit](../audit-after-the-fixes.md) found that the answers of the first 2.7 s were still saved as `suspect` with 3.5 s left, since nothing waited for the trial. Now, while a top relay is out of the leader's reach, one poor answer calls for a trial, and poor answers wait for it. That alone still lost 10 of 183 due answers over nine such faults: a querier that led again had kept its doubled pause. With that cleared, none was lost. The tests are `one_poor_answer_is_a_reason_for_a_trial_if_a_top_relay_is_out_of_reach` in `pings.rs`, and `a_leader_with_a_faulty_link_holds_a_poor_answer_until_the_trial_has_ended` and `a_leader_that_gave_way_does_not_pause_longer_between_trials_when_it_leads_again` in `crates/querier/src/asking/handover.rs`. `one_poor_answer_is_a_reason_for_a_trial_while_every_ping_is_answered` shows the first part of what is left.

**Still open.** If the leader's link passes pings but too few replies, answers are `suspect` for the few seconds until it gives way, although another querier could have verified them. The same holds, for up to two minutes, if its links fail in the pause after a trial.
