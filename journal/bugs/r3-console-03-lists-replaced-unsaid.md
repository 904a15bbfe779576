# Publishing replaces lists unsaid, and only in part

**State:** fixed

**Found by** a model using the console in Chromium.

**How it showed.** It was seen in plain use of a lab of 2,000 hosts.

**Cause.** Each list was a request of its own, and the confirmation gave only sizes.

**Fix.** A file's lists are one change. The confirmation names what it replaces and the monitors concerned, and a refusal names its list.

**Test.** `publishing and withdrawing lists say first what they replace, leave and stop` in `crates/tallyproof/tests/console/unsaid.test.js`.

**Cost.** None.
