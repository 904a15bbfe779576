# Running programs were denied after sleep

**State:** fixed

**Found by** a model testing with published advisories.

**How it shows.** For up to 20 s after a sleep longer than the period, `seen.processes` lacked all that was running.

**Cause.** Looks at running programs go by a clock that stops in sleep, and entries age by one that does not.

**Fix.** When the two clocks part, the entries of the last 30 s go forward by as much.

**Cost.** A program that ended within 30 s before a sleep is last seen at the waking.

**Test.** `what_ran_when_the_machine_fell_asleep_is_in_the_period_after_it_wakes`, in `crates/history/tests/log.rs`.
