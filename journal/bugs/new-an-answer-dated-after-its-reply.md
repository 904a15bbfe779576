# A stall dates an answer after its reply

**State:** fixed

**How it showed.** On a starved machine, the audit found an `answered_at` that was 22 ms later than the reply that carried it.

**Cause.** An answer's date is the wall clock's reading when it was asked, plus the time since on the steady clock. The wall clock was read second, so a stall between the two readings counted twice.

**Fix.** The wall clock is read first. A stall can then make `answered_at` early, but never earlier than `asked_at`.

**Test.** `a_stall_between_reading_the_clocks_dates_no_answer_in_the_future` in `crates/overlay/src/lib.rs`.

**Cost.** None.

**Checked.** Somebody else swapped the two readings, and the test failed. The steady clock is read afresh there, and not taken from earlier in the turn. A wall clock that is set back during a question can still date its answer after the reply.
