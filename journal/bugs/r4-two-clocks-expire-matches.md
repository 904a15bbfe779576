# With only two clocks read, a fast one makes the queriers forget matches

**State:** fixed

**Found by** a model checking [the dating of sweeps](r3-new-slow-clock-ages-a-disk.md).

**How it showed.** With three queriers, of which one had been down since the sweeper started, a clock that was a day fast made all earlier matches expire. Their silence then made no answer `suspect`.

**Cause.** One time, the later of the two clocks, served both to date things and to judge their age.

**Fix.** Dates still go by the later of the two middle clocks, and earlier matches and sessions' rows now expire by the earlier. One wrong clock can then only make them last longer.

**Not built.** The expected failure, `one_fast_clock_moves_nothing_even_if_only_two_have_been_read`, demanded the earlier clock for everything. A slow clock would then date answers in the past, and the retention period would delete them too soon. So that test was wrong, and is replaced by one that demands both.

**Test.** `one_wrong_clock_ages_nothing_even_if_only_two_have_been_read` in `crates/ledger/src/clocks.rs`, and the second case of `one_clock_that_is_days_ahead_makes_no_match_expire` in `crates/protocol/tests/fleet/rewording.rs`.

**Cost.** With two clocks, a fast one still misdates answers, and a slow one keeps matches for longer than a day.
