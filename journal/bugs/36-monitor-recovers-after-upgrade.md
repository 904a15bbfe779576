# 36. A firing monitor recovers after the upgrade from 0.1.0

**State:** fixed

**How it showed.** The one matching host kept its old agent, and the monitor recovered. Another sent `spread` for the two hosts that it had already fired for.

**Cause.** 0.1.0 kept no set of matches, and a missing set was read as an empty one.

**Fix.** A firing monitor with no set takes its matches from the saved answer of its alarm, and its size from its checks. Every other host counts against recovery until it answers, expires or is revoked, and a warning names some. [Every alarm now ends in that way](../monitor-clearing.md).

**Test.** `a_monitor_that_fired_before_matches_were_kept_takes_them_from_its_alarm` and `a_monitor_whose_alarm_lacks_some_of_its_matches_waits_to_hear_every_host` in `crates/tallyproof/tests/fleet/monitors.rs`.

**Cost.** Such a monitor may keep firing until dead hosts are expired, or it is deleted and set again. Its saved state has a new, optional field.

**Checked.** The first fix trusted the alarm's answer if the count had never risen. So the monitor still recovered if one host had been cured and another infected between two checks. That exception is gone, and `a_match_that_took_anothers_place_before_matches_were_kept_is_not_forgotten` shows it.
