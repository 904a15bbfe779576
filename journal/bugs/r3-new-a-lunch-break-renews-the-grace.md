# A lunch break gives a store that never opened a new grace

**State:** fixed

**Found by** a model testing opening hours.

**How it showed.** 30% of a fleet with the hours `08:00-12:00 13:00-21:00` never opened. Answers were `suspect` at 11:00, and a `verified` 0 again at 14:00.

**Cause.** Each unbroken run of opening hours was judged as a day of its own.

**Fix.** A store that was overdue before a break of up to four hours, and has not opened since, is overdue as soon as the break ends.
One that opens in the morning and stays closed after its break is still overdue, as before. A flood during the break would look the same.

**Test.** `a_store_that_never_opened_gets_no_new_grace_after_its_lunch_break` in `crates/presence/tests/opening.rs`.

**Cost.** None.
