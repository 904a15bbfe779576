# History finds nothing by what its own table shows

**State:** fixed

**Found by** a model using the console in Chromium.

**How it showed.** It was seen in plain use of a lab of 2,000 hosts.

**Cause.** Dates were printed in another form than it reads, and spaces and case had to match.

**Fix.** It prints the form that it reads, takes a time, and ignores spaces and an asker's case.

**Test.** `history keeps an answer's warning, and finds it by what its row shows` in `crates/tallyproof/tests/console/unsaid.test.js`.

**Cost.** None.
