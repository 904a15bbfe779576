# A stale form overwrites a monitor, or brings it back

**State:** fixed

**Found by** a model using the console in Chromium.

**How it showed.** It was seen in plain use of a lab of 2,000 hosts.

**Cause.** A PUT had no condition.

**Fix.** A monitor has a `revision`, which the form sends as `if_revision`.

**Test.** `a stale form neither overwrites a monitor nor brings it back` in `crates/tallyproof/tests/console/unsaid.test.js`.

**Cost.** None.
