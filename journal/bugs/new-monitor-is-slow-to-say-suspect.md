# A monitor rests before it confirms that hosts are hidden

**State:** fixed

**How it showed.** In the audit, with an eighth of the fleet hidden, monitors that are due every 2 s sent `monitor.suspect` after 9.7 s. The audit allows 7.

**Cause.** The first answers after stores fall silent now seek them for 2.8 s. The event takes two checks, and between them the monitors rested for as long as the first had taken.

**Fix.** A check that sees a change of health puts its rest off until after the next, and both rests are then taken.

**Test.** `a_rest_is_put_off_for_one_check_that_confirms_trouble_and_then_taken_in_full` in `crates/querier/src/monitors/schedule.rs`, and promise D63 of the audit.

**Cost.** Two groups of checks may run in a row. The event still takes up to one period and two answers, which is 7.6 s in that scene if both are of the slowest kind.

**Checked.** Somebody else read the fix, and found nothing: a rest is put off once at most, so a monitor that flaps still leaves the fleet half of the time.
