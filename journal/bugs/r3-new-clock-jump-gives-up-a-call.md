# A webhook's event is given up when a clock jumps

**State:** fixed

**Found by** the audit, at row D62.

**How it showed.** An event got two 500s, the leader's clock was put two days forward, and the event was never sent again, although it was a second old.

**Cause.** A call was given up by its event's age on the wall clock. That also counted time for which the queriers were down, or an earlier event held it up.

**Fix.** It must also have been tried 320 times, which takes about a day.

**Test.** `a_call_that_has_hardly_been_tried_is_not_given_up_however_old_its_event_seems` in `crates/monitors/src/histories.rs`.

**Cost.** A webhook that comes back after days gets older events than it did, up to 1,440.
