# A watch ignores a new period, and ends unsaid

**State:** fixed

**Found by** a model using the console in Chromium.

**How it showed.** It was seen in plain use of a lab of 2,000 hosts.

**Cause.** The period was read only at the start, any start ended the last watch, and any failure to sign in forgot it.

**Fix.** A new period restarts it, a new question is checked and confirmed first, and a reload in a cut keeps trying.

**Test.** `a watch takes a new period, and outlasts a slip and a reload in a cut` in `crates/tallyproof/tests/console/unsaid.test.js`.

**Cost.** None.
