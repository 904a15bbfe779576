# New monitors wait for minutes for their first check

**State:** open

**Found by** `tallyproof-lab bench --mix incident` among 400,000 hosts.

**How it showed.** Up to 14 of 500 new monitors, each due every 180 s, had no check three minutes after they were set, so `bench` exited with 1.

**Cause.** A group was sized for its monitors' periods, as if a group and its rest took 10 s. That gave 27, and was meant to leave room for a backlog. But under that load a turn does take about 10 s, so the 19 turns took a whole period, and any backlog stayed.

**Tried, and undone.** A group was also made at least half of all that are due, which is 55 at that size. Among 3,000 hosts all 500 then had a check within 5 s. Among 400,000 none went unchecked either, but the groups stayed at about 55, and took 0.9 s to hear half of the fleet. Volleys that came just after one were refused: 42 of 200 long questions in five minutes, where the earlier build had refused 2 questions for overload in ten. The longest gap between checks grew from 224 s to 312 s. Those are single runs on different seeds, but analysts' questions come first.

**Test.** `five_hundred_new_monitors_are_all_checked_within_eleven_turns` in `crates/monitors/src/schedule.rs` is expected to fail.
