# A new webhook never gets `monitor.firing`

**State:** fixed

**Found by** a model testing the clients.

**How it showed.** It got only `spread`, if one was pending when the webhook was moved.

**Cause.** Any pending alarm was taken for a pending `firing`.

**Fix.** Only a `firing` is. Retries also no longer wait over five minutes, since the cap now follows the jitter; that has no test.

**Test.** `a_new_webhook_hears_that_a_monitor_is_firing_although_a_spread_was_pending` in `crates/lab/tests/interface/monitor_health.rs`.

**Cost.** None.
