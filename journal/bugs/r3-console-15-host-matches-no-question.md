# A host "matches" when it was asked no question

**State:** fixed

**Found by** a model using the console in Chromium.

**How it showed.** It was seen in plain use of a lab of 2,000 hosts.

**Cause.** An empty question is asked as `true`.

**Fix.** The verdict on that is "It answered", and says if the value is missing. An empty form is refused.

**Test.** `a host that was asked no question is not said to match` in `crates/tallyproof/tests/console/unsaid.test.js`.

**Cost.** None.
