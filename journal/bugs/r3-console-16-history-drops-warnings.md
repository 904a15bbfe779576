# History shows a clean 0 for an answer with a warning

**State:** fixed

**Found by** a model using the console in Chromium.

**How it showed.** It was seen in plain use of a lab of 2,000 hosts.

**Cause.** Its table had no place for warnings.

**Fix.** The status says so, in the console and in `answer list`.

**Test.** `history keeps an answer's warning, and finds it by what its row shows` in `crates/tallyproof/tests/console/unsaid.test.js`.

**Cost.** None.
