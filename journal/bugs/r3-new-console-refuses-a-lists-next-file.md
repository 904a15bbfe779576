# The console refuses the next file of a list called `NAME_domains`

**State:** fixed

**Found by** a model using the console. [An earlier fix](r3-console-03-lists-replaced-unsaid.md) brought it.

**How it showed.** `phishing_domains` was published alone. Its next file also had an address, and the console said to publish it as `phishing`.

**Cause.** It took any such name for one of a file's lists.

**Fix.** It goes by [the name that the list was published under](r3-new-list-published-apart.md).

**Test.** `a list that only has a kind in its name takes a file of more kinds` in `crates/tallyproof/tests/console/unsaid.test.js`.

**Cost.** For a list of an earlier release, the console no longer catches that slip.
