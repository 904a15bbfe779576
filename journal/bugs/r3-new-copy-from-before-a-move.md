# A copy from before a move is never greeted

**State:** open

**Found by** a model testing counts.

**How it showed.** A host was renamed after its disk was copied. The matching copy reached its relays and no querier, and answers were a certain 0.

**Cause.** Relays know hosts by ID, and a move ends the copy's. So they drop its greetings.

**Fix.** None. Relays' views would have to keep every ended ID, also for stores that they no longer serve. The copy is listed as soon as it reaches a querier.

**Test.** None.

**Cost.** None.
