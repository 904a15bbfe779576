# New monitors waited for minutes for their first check

**State:** fixed

**Found by** `tallyproof-lab bench --mix incident` among 400,000 hosts.

**How it showed.** Up to 14 of 500 new monitors, each due every 180 s, had no check three minutes after they were set, so `bench` exited with 1.

**Cause.** A group was sized for its monitors' periods, as if a group and its rest took 10 s. That gave 27, and was meant to leave room for a backlog. But under that load a turn does take about 10 s, so the 19 turns took a whole period, and any backlog stayed.

**Fix.** A group is also at least half of all that are due, within the monitors' half of a sweep. That is 55 at that size, and 11 turns. Taking all that are due would save one turn, but monitors that were set together would then stay in step for ever.

**Cost.** While there is a backlog, monitors' sweeps are up to twice as wide. They still rest for as long as they take.

**On real programs,** among 3,000 hosts, 500 monitors were set in 25 s and all had a verified check 5 s later, in groups of up to 52.

**Test.** `five_hundred_new_monitors_are_all_checked_within_eleven_turns` in `crates/monitors/src/schedule.rs`. The test beside it expected groups of 27 when all 500 were due, and now has 50 due.
