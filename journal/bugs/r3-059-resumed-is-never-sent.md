# After a restart, `monitor.resumed` is never sent

**State:** fixed

**Found by** a model testing outages.

**How it showed.** The webhook's last word stayed `stopped`.

**Cause.** Only a task in memory knew that the call was owed.

**Fix.** It is noted in `outage.json` before `stopped` is tried, and retried for a day. It is still lost if every querier that sent `stopped` loses its disk.

**Test.** `a_webhook_hears_of_an_outage_and_of_its_end_from_queriers_that_have_restarted` in `crates/lab/tests/interface/monitor_health.rs`.

**Cost.** A webhook that never took `stopped` may get `resumed`.

**What is left.** `a_webhook_hears_that_an_outage_is_over_although_its_querier_has_lost_its_notes`, in the same file, is expected to fail.
