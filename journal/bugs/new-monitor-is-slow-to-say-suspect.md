# A monitor rests before it confirms that hosts are hidden

**State:** partly fixed

**How it showed.** In the audit, with an eighth of the fleet hidden, monitors that are due every 2 s sent `monitor.suspect` after 9.7 s. The audit allows 7. After the fix, one of the last three runs (seed 8803) still had two monitors say so 11.6 s after the whole fleet fell silent.

**Cause.** The first answers after stores fall silent now seek them for 2.8 s. The event takes two checks, and between them the monitors rested for as long as the first had taken.
In seed 8803 the silence began 0.1 s into a group's check. The two healthy monitors passed it. A third, which was suspect already, met the silence, and such answers took 4 s. No health had changed, so all three rested as long again. Their next check began 7.9 s into the silence, and took 3.7 s to confirm it.

**Fix.** A check that sees a change of health puts its rest off until after the next, and both rests are then taken.
That still left one period and two answers in turn, which is 7.6 s, or more behind a trial. So a healthy monitor whose period is under 5 s now asks its second question beside the first, once that has taken a second and the leader is missing hosts. The second is dropped if the first turns out healthy.
No fix was tried for the case of seed 8803, which was found last. One might put the rest off whenever the leader has just begun to miss hosts. That alone would still have taken about 7.6 s, so the healthy monitors would also have to stop waiting for the slowest of their group. Both ask more of a fleet that may be behind.

**Test.** `a_rest_is_put_off_for_one_check_that_confirms_trouble_and_then_taken_in_full` in `crates/querier/src/monitors/schedule.rs`, `a_frequent_monitor_confirms_that_stores_are_silent_without_waiting_for_its_first_answer` in `crates/lab/tests/interface/monitors.rs`, and promise D63 of the audit. `healthy_monitors_ask_again_in_time_after_a_suspect_one_has_met_a_silent_fleet` in `schedule.rs` is expected to fail. It gives the rule for rests the times of seed 8803, and runs no fleet.

**Cost.** Two groups of checks may run in a row. The two answers of such a monitor may overlap, so an outage of 3 to 4 s can now cause the event.

**Checked.** A rest is put off once at most, so a monitor that flaps still leaves the fleet half of the time. But behind a queue the two questions shared one sweep, and that answer confirmed itself. By reading, one change of leader could also refuse both, or swap their order. The second now counts only if both were answered, by sweeps that one querier began in that order, and no other check was saved between. Otherwise the next check follows without a rest, as before. `no_answer_confirms_itself_when_both_questions_of_a_monitor_wait_for_one_sweep` in the same file shows the first case.
A second checker read that rule against a refused answer, a change of leader and a check saved between, found no way for one sweep to count twice, and ran the lab's monitor tests. No new fault was played.

**Still open.** Monitors that are checked together wait for the slowest of them, and then rest as long again. One that passes its check just as hosts fall silent says `suspect` late, or not at all if they are back by its next check. With a period of 2 s, one took 11.6 s, and one missed a silence of 12.7 s, which another monitor reported.
