# A date's day passed for a thread's number

**State:** fixed

**Found by** a model testing monitors and logs.

**How it showed.** With Suricata's `filename: eve-%Y.%m.%d.json`, deleting a week-old file while the agent was stopped cost a day of `signatures`. `9816bd34` answered.

**Cause.** Each file was taken for the live log of a thread of its own.

**Fix.** Threads are numbered from 1, so without a number from 1 to 9 these are days or hours. Rotated files' numbers already went by that rule.

**Test.** `a_day_or_an_hour_after_a_dot_is_not_taken_for_a_threads_number`, in `crates/facts/tests/rotation.rs`.

**Cost.** None.
