# 36. A firing monitor recovers after the upgrade from 0.1.0

**State:** fixed

**How it showed.** The one matching host kept its old agent, and the monitor recovered. Another sent `spread` for the two hosts that it had already fired for.

**Cause.** 0.1.0 kept no set of matches, and a missing set was read as an empty one.

**Fix.** A firing monitor with no set takes its matches from the saved answer of its alarm, and its size from its checks. That answer is taken to be whole only if it lists as many as were counted, and the count has never risen since. Otherwise every other host counts against recovery until it answers, expires or is revoked, and a warning names some. 0.1.0 left no trace of one host being cured and another infected between the same two checks, so that is not noticed.

**Test.** `a_monitor_that_fired_before_matches_were_kept_takes_them_from_its_alarm` and `a_monitor_whose_alarm_lacks_some_of_its_matches_waits_to_hear_every_host` in `crates/tallyproof/tests/fleet/monitors.rs`.

**Cost.** Such a monitor may keep firing until dead hosts are expired, or it is deleted and set again. Its saved state has a new, optional field.
