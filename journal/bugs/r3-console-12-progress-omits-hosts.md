# Progress ends at "0 to come" with hosts unaccounted for

**State:** fixed

**Found by** a model using the console in Chromium.

**How it showed.** It was seen in plain use of a lab of 2,000 hosts.

**Cause.** It showed only the hosts that are waited for.

**Fix.** It also counts the others.

**Test.** `progress counts the hosts that are not waited for` in `crates/tallyproof/tests/console/progress.test.js`.

**Cost.** None.
