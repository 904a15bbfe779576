# Pulses hand the lead to a querier that hears less, or that keeps pausing

**State:** fixed

**Found by** two models that tried to break [the handover by pulses](r3-new-lossy-data-centre-bounces-the-lead.md), which brought both faults.

| How it showed | Cause | Fix |
|---|---|---|
| Two queriers lost packets to the rest, and only they reached one store. The lead moved 15 times in 50 questions, and 40 answers were `suspect`. | Pings did not show the fault. A lossy querier won each trial, and then handed the lead back for its links. | A won trial counts in a leader's fitness for five minutes. A new leader has 2 s to learn that it won. |
| Most followers paused for 0.3 s in every 0.8 s, and the sound leader handed over to one. | The leader took their pauses for losses, and they left them out of their own figures. | Each querier watches its own sleeps. One that has paused twice in 20 s is not handed the lead for its links. |

On five real queriers, pulses then never took the lead from a trial's winner, in three runs. It stayed put with three followers pausing, and with four.

**Test.** `the_winner_of_a_trial_is_the_fittest_for_minutes_unless_it_gives_way` in `crates/asking/src/handover.rs`, and `queriers_that_keep_pausing_or_are_briefly_cut_off_make_none_poorly_linked` in `crates/ledger/src/links.rs`.

**Cost.** A lossy leader stays for at least 2 s, and for five minutes after a trial, even if the fault that it won by has ended. While both faults last, the lead goes away and comes back every five minutes.
