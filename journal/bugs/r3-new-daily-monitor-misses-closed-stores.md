# A daily monitor never hears the stores that are closed at midnight UTC

**State:** fixed

**Found by** a model testing the clients.

**How it showed.** It was found by reading the code.

**Cause.** Periods are counted from the epoch.

**Fix.** While hosts in scope are switched off, a monitor is checked at least hourly.

**Test.** `a_daily_monitor_asks_again_within_the_hour_while_stores_are_closed` in `crates/monitors/src/histories.rs`.

**Cost.** In a large fleet, no monitor is checked less often than hourly.
