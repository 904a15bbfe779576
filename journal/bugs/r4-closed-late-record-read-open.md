# A late record read as open just after its querier had closed it

**State:** fixed

**Found by** a model checking a record of clients.

**How it showed.** At a querier whose link flapped, a record over 30 s old came with `closed: false`.

**Cause.** The querier read its own copy after the save, and that copy may lag.

**Fix.** It replies 503 if the row is still missing, so the client turns to another querier.

**Test.** None fails without it: the race needs a commit whose entry is over 0.3 s late at its own writer. The script that found it was run again.
