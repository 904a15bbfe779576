# The CSV of an unsaved answer lacks matches, unsaid

**State:** fixed

**Found by** a model using the console in Chromium.

**How it showed.** It was seen in plain use of a lab of 2,000 hosts.

**Cause.** Such an answer has only the matches that signed.

**Fix.** The button says how many of how many it has.

**Test.** `the download of an unsaved answer says how many matches it lacks` in `crates/tallyproof/tests/console/unsaid.test.js`.

**Cost.** None.
