# Nothing leads to the rest of a host's entries

**State:** fixed

**Found by** a model using the console in Chromium.

**How it showed.** It was seen in plain use of a lab of 2,000 hosts.

**Cause.** A witness holds 64 bytes.

**Fix.** A row that is cut has a button that asks the host for all of them. A saved answer still has only 64 bytes.

**Test.** `a host's entries that are cut short lead to the rest` in `crates/tallyproof/tests/console/unsaid.test.js`, and `a real agent gives all the entries that its answer had to cut short` in `host.test.js`. That one failed at first, and was left out for a time: it wrote its facts where the agent did not look.

**Cost.** None.
