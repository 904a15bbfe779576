# A monitor whose list never arrives stays healthy

**State:** fixed

**Found by** a model following up a design review.

**How it showed.** Every check was `incomplete` for over five minutes while all hosts matched, and health stayed `verified`, with no event.

**Cause.** The state limited the wait on its own copy of the check, and saving overwrote that with the original. Any other fault also restarted the wait.

**Fix.** A draft gives its only check to the state, so there is no second copy to save. `blind_since` runs until a healthy check or a closed store, and five minutes of it end a monitor's health with no further confirmation.

**Test.** `a_list_that_never_arrives_stops_a_monitor_whatever_else_goes_wrong_meanwhile` in `crates/monitors/src/histories.rs`.

**Cost.** A list that is on its way after five minutes of another fault gets no grace.
