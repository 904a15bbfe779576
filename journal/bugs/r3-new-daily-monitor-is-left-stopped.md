# After an outage, a daily monitor's webhook is left at `stopped`

**State:** fixed

**Found by** a model testing the clients.

**How it showed.** Two of three queriers were down for five minutes. The webhook got `stopped`, and no `resumed` once they were back.

**Cause.** That call waits for a check, and the next was a period away.

**Fix.** A querier that owes the call marks the monitor as due.

**Test.** The end of `a_querier_that_is_cut_off_warns_even_a_daily_monitors_webhook_and_then_calls_it_no_more` in `crates/tallyproof/tests/fleet/revocation.rs`.

**Cost.** One more commit and check for each such monitor.
