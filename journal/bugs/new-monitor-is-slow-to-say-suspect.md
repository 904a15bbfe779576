# A monitor rests before it confirms that hosts are hidden

**State:** partly fixed

**How it showed.** In the audit, with an eighth of the fleet hidden, monitors that are due every 2 s sent `monitor.suspect` after 9.7 s. The audit allows 7. After a first fix, seed 8803 still had two say so 11.6 s after the whole fleet fell silent, and in another run one missed a silence of 12.7 s.

**Cause.** The first answers after stores fall silent seek them for 2.8 s or more. The event takes two checks, and between them the monitors rested for as long as the first had taken.
In seed 8803 the silence began during a group's check. The healthy monitors passed it, and one that was suspect already took 4 s. No health had changed, so all rested as long again. A monitor that was not due with the slow group waited in the same way.

**Fix.** A check that sees a change of health puts its rest off until after the next, and both rests are then taken. A healthy monitor whose period is under 5 s asks its second question beside the first, once that has taken a second and the leader is missing hosts.
If such a monitor has passed a check that began before the leader's present spell of trouble, it is checked again at once, beside the slow group or in its rest. That is an ordinary group in the owners' usual order, there is one in a turn at most, and its time is rested in full. Trouble that lasts adds no work.
If its check is still open and then passes, on receipts from before the trouble, the second answer is kept and a third confirms it. A later answer counts only if a later sweep gave it, and no other check was saved between.
A first attempt gave one early group to each spell, and had no third question. It missed silences when a check passed slowly, or when the doubt after a short outage had used up the early group.

**Test.** `healthy_monitors_ask_again_in_time_after_a_suspect_one_has_met_a_silent_fleet` and the others in `crates/monitors/src/rest.rs` and `overlap.rs`, all in virtual time. `schedule.rs` tests who is in an early group. In `crates/lab/tests/interface/monitors.rs`, `a_frequent_monitor_confirms_that_stores_are_silent_without_waiting_for_its_first_answer` and `no_answer_confirms_itself_when_both_questions_of_a_monitor_wait_for_one_sweep`. `they_do_so_even_if_nothing_shows_a_silence_that_begins_in_their_rest` in `rest.rs` is expected to fail.
No test in the suite has a real fleet start an early group, since that depends on a tenth of a second. By hand, on a busy machine, a lab of 240 hosts lost all UDP for 12.7 s, mostly while a group was being checked. Before, a healthy monitor took 8 to 13 s or said nothing in 25 of 47 silences. After, 41 of 42 were reported within 7 s, and one in 7.4 s.

**Cost.** Two groups of checks may overlap or run in a row, and the rest after them is 1 to 3 s longer. A monitor's answers may overlap, so an outage of 3 to 4 s can now cause the event.

**Why no fix is possible.** For a silence that begins in a rest, if nobody asks the fleet meanwhile. While the relays answer its pings, the leader cannot tell it from a healthy fleet without a sweep, and monitors that swept through every rest would not leave half of the time. A rest of 3 s and two answers are over 7 s. This does not cover a silence that pings or an analyst's question could show. Some of those are late too, and were not traced.

**Checked.** Somebody else aimed 15 silences at the bad moment. Before, 7 took over 10 s, and now none took over 6.5 s. A silence just after a short outage is a little slower than before, since the extra checks are rested: 12 of 39 took over 7 s, against 8, and the slowest 9.6 s, against 7.8. That takes two outages in a row, so the fix stays. In four runs with outages that came and went, up to 35 monitors, and leaders killed or paused, no check was out of order, no monitor fired or recovered wrongly, and no event came twice. There were at most a tenth more checks, and neither analysts nor another owner's monitor were crowded out. A third answer is thrown away if the second was refused or came from the first's sweep, which costs time only.

**Still open,** for monitors that have [no idle time saved up](r3-k25-healthy-while-resting.md). They rest for as long as their checks took. If hosts fall silent again just after an outage has made a check slow, `suspect` may wait for that rest, and a short silence may be missed. With a period of 2 s, it took up to 10 s.
