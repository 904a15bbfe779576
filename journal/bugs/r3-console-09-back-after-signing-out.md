# Back returns to a tab that is still signed in

**State:** fixed

**Found by** a model using the console in Chromium.

**How it showed.** It was seen in plain use of a lab of 2,000 hosts.

**Cause.** A tab on another page misses the message about signing out.

**Fix.** A tab's token counts only while `localStorage` has a note of it, which signing out removes.

**Test.** `a tab that was on another page when its user signed out is signed out` in `crates/tallyproof/tests/console/unsaid.test.js`.

**Cost.** None.
