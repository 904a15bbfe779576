# A list that the new file lacks stays, unsaid

**State:** fixed

**Found by** a model using the console in Chromium.

**How it showed.** It was seen in plain use of a lab of 2,000 hosts.

**Cause.** Only the command line said so.

**Fix.** The confirmation says so too.

**Test.** `publishing and withdrawing lists say first what they replace, leave and stop` in `crates/tallyproof/tests/console/unsaid.test.js`.

**Cost.** None.
