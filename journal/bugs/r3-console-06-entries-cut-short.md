# Nothing leads to the rest of a host's entries

**State:** fixed

**Found by** a model using the console in Chromium.

**How it showed.** It was seen in plain use of a lab of 2,000 hosts.

**Cause.** A witness holds 64 bytes.

**Fix.** A row that is cut has a button that asks the host for all of them. A saved answer still has only 64 bytes.

**Test.** `a host's entries that are cut short lead to the rest` in `crates/tallyproof/tests/console/unsaid.test.js`.

**Cost.** None.
