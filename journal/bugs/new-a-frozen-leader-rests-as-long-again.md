# A leader that was frozen in a check rests as long again

**State:** fixed

**How it showed.** In the audit (D60), a leader was paused for 8 s during a monitor's check, and was elected again. It then checked no monitor for 12 s, so an alarm was late.

**Cause.** Monitors rest for as long as their checks took. That included the pause, and had no limit.

**Fix.** A rest ends when the leader changes, and so does one that was put off. Any other new leader begins without a rest too.

**Test.** `a_leader_that_was_frozen_in_a_check_owes_no_rest_when_it_leads_again` in `crates/monitors/src/rest.rs`. In a real fleet whose leader was frozen for 15 s, the next two checks took 18 to 19 s before the fix, and 1.2 to 1.6 s after it, in three runs each.

**Cost.** Each change of leader can skip one rest.

**Checked.** Somebody else undid the fix, and then each of its three parts alone. The test failed each time. They found no fault, and did not repeat the audit.
