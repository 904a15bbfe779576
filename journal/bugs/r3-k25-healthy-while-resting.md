# A monitor stays healthy through a silence while it rests

**State:** partly fixed

**Found by** the audit. [The first entry](new-monitor-is-slow-to-say-suspect.md) has the earlier fixes.

**How it showed.** A short outage made a check slow. The fleet fell silent again in the rest that followed, and a monitor with a period of 2 s took up to 10 s to say so.

**Cause.** Monitors leave the fleet half of the time, but only the time after a check counted towards that half.

**Fix.** While a healthy monitor has a period under 5 s, up to 15 s in which nothing was due is saved, and shortens a rest to 1 s. Not resting for time spent on silent hosts was the other idea. But relays ask for those hosts all that time, so a long outage would have had monitors sweep without a pause.

**Test.** `after_a_quiet_time_a_slow_group_rests_briefly_but_not_for_ever` in `crates/monitors/src/rest.rs`.

**Cost.** In any stretch of time, monitors may be busy for 15 s more than they rest.

**What is left.** With nothing saved, as at a new leader, after many outages in a row, or when monitors need their whole half, the rest is as long as before. Shortening that would break the promise to analysts. `healthy_monitors_ask_again_in_time_although_nothing_shows_a_silence_that_begins_in_their_rest` is expected to fail.

**Weighed since, and not built.** Any sweep that misses hosts already ends a rest. What is left is a silence that no sweep meets, and only another sweep can show that. So after a check of 3 s, a rest can be both as long as the check and under 2 s only if it is borrowed. Ending a rest when nobody else asks would have one frequent monitor sweep 400,000 hosts for about 70% of the time. Giving a new sweeper full savings would take 15 s from analysts just after a takeover, when they have least.
