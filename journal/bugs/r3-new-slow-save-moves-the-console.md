# A slow save takes the console away from another page

**State:** fixed

**Found by** a model reading the console's code.

**How it showed.** A monitor was saved or deleted while the querier was slow, and the user went on to Lists. The reply took them back, and any form there was lost.

**Cause.** The page was changed without a look at where the user was. Finding a host on Fleet did the same.

**Fix.** Each moves on only if the user is still there.

**Test.** `a slow save or deletion leaves its user on the page that they have gone to` in `crates/tallyproof/tests/console/unsaid.test.js`.

**Cost.** None.
