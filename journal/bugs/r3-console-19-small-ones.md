# Small things in the console mislead

**State:** fixed

**Found by** a model using the console in Chromium.

**How it showed.** It was seen in plain use of a lab of 2,000 hosts.

**Cause.** Each had its own.

**Fix.** The permanent link names the querier in use, a deleted monitor's card goes, excusing says what it did, and grouping by region asks. A file is not published under one of its lists' names, and messages show code as code. Those about tokens, lists, indicators, questions and monitors no longer start with a name, so none is capitalised.

**Test.** `a stale form neither overwrites a monitor nor brings it back`, `asking again by region asks` and the first test in `crates/tallyproof/tests/console/unsaid.test.js`, and the last in `tabs.test.js`.

**Cost.** None.
