# Restarted queriers never say that monitors have stopped

**State:** fixed

**Found by** a model testing outages.

**How it showed.** Four of five started after a power cut, and no webhook was called.

**Cause.** The report waited to catch up first, since an old disk may have removed webhooks.

**Fix.** A querier notes in `outage.json` when it was last in touch, and reports from its disk for the rest of `trust_cut_off_s`. After a longer power cut it still calls nobody, as promised.

**Test.** `a_webhook_hears_of_an_outage_and_of_its_end_from_queriers_that_have_restarted` in `crates/lab/tests/interface/monitor_health.rs`.

**Cost.** One small synced write every 10 s.

**What is left.** `a_querier_that_was_down_for_long_reports_an_outage_too` in `crates/monitors/src/outage.rs` is expected to fail. It cannot know that its webhooks are still wanted.
