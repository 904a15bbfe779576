# In the console, a server's message replaces a list

**State:** fixed

**Found by** a model reading the clients' code.

**How it showed.** A maintenance notice in German, which named one address, was pasted as a list's next version. The console asked its usual question, and replaced the list. The command line refuses that file.

**Cause.** [The rule for messages in any words](r3-063-error-page-replaces-a-list.md) was in the command line.

**Fix.** It is in the reader of feeds, which both use. The console gives `POST /v1/feeds/lists` the list's `name`.

**Test.** `a server's message in any words replaces no list` in `crates/tallyproof/tests/console/unsaid.test.js`.

**Cost.** None.
