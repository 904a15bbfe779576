# Withdrawing names no monitor, which then blames the fleet

**State:** fixed

**Found by** a model using the console in Chromium.

**How it showed.** It was seen in plain use of a lab of 2,000 hosts.

**Cause.** Nothing looked the monitors up, and every check with no count had one headline.

**Fix.** The confirmation names them, and the headline goes by the check's cause.

**Test.** `publishing and withdrawing lists say first what they replace, leave and stop` in `crates/tallyproof/tests/console/unsaid.test.js`.

**Cost.** None.
