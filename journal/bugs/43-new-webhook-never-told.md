# 43. A firing monitor's new webhook is never told

**State:** fixed

**How it showed.** The webhook of a firing monitor was moved to another server, which got no call.

**Cause.** The alarm counted as told once any webhook had accepted it.

**Fix.** Moving the webhook after the alarm was delivered makes the next check fire again. A call that is still pending goes to the new URL, and one that was under way during an edit is repeated.

**Test.** `a_firing_monitor_tells_its_new_webhook_once` in `crates/lab/tests/interface/monitors.rs`.

**Cost.** An edit during a call repeats that call, under the same ID.

**Checked.** A monitor that could not recover, but whose count was no longer above its threshold, still never told its new webhook. It now sends `firing` once, saying that more than `above` may match: `a_new_webhook_hears_once_of_an_alarm_that_can_be_neither_repeated_nor_ended` in `crates/monitors/src/state.rs`.
