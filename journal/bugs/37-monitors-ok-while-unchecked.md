# 37. Monitors read `ok` while nothing is checked

**State:** fixed

**How it showed.** 45 s after three of five queriers died, a monitor that was due every 2 s still read `ok`.

**Cause.** Its health was that of its last check, however old.

**Fix.** A monitor is overdue once a check is late by 30 s and one period, or by 5½ minutes, whatever the cause. Its health is then `stopped`, in the gauges too. The command line and the console say "not being checked", also on the pages of the hosts that it matched.

**Test.** `a_monitor_that_is_not_being_checked_says_so_wherever_it_is_shown` in `crates/lab/tests/interface/monitors.rs`, and "without a majority a page says that it may be old, and a monitor is not OK" in `crates/tallyproof/tests/console/misread.test.js`.

**Cost.** A new field, `overdue`. A querier whose clock is wrong by more than the allowance shows monitors as overdue.

**Checked.** The reproduction and the browser test pass. With every relay and two queriers dead, monitors read `suspect`, with no count.
