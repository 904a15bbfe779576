# 34. A monitor stays quiet while its matches go silent in turn

**State:** fixed

**How it showed.** With `above` 10, 40 hosts matched, eight at a time, and then switched off. No event was sent.

**Cause.** Hosts that had matched and not said no counted against recovery, but not towards firing.

**Fix.** They count towards firing, and the call gives both figures. After a rewording, only the new question's own matches repeat the alarm.

**Test.** `matches_that_go_silent_in_turn_fire_a_monitor_and_reach_its_next_webhook` in `crates/lab/tests/interface/monitors.rs`.

**Cost.** With a fact that comes and goes, hosts that switch off while they match add up, and can fire a monitor overnight.

**Checked.** Three waves of four matches, which were unplugged, began to fail and switched off, fired a monitor with `above` 10 at the third, at 20% loss.
