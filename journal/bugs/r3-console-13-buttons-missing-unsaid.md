# Buttons are missing with no reason

**State:** fixed

**Found by** a model using the console in Chromium.

**How it showed.** It was seen in plain use of a lab of 2,000 hosts.

**Cause.** Pages left out what a role cannot use.

**Fix.** The frame says what the role cannot do on each page.

**Test.** `a reader is told why buttons are missing` in `crates/tallyproof/tests/console/unsaid.test.js`.

**Cost.** None.
