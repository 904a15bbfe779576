# In a rolling upgrade, queriers of 0.3.0 stopped running hunts

**State:** fixed

**Found by** a model trying the fix of [no's from before the upgrade](r4-hunt-kept-noes-from-before-the-upgrade.md).

**How it showed.** An upgraded leader saved that a host waited for a later agent. Each querier of 0.3.0 then refused that hunt and the list of hunts with 503, and could not stop it. While one of them led, no hunt asked any host, so an unrelated hunt missed a match.

**Cause.** `Wait::Upgrade` was a new variant in the part of a batch that 0.3.0 decodes, and a querier loads all open hunts or none.

**Fix.** The batch has such a host under `Wait::Facts`, and names it in its tail, which 0.3.0 skips. Raising the ledger's format would have ended the rolling upgrade.

**Test.** `a_wait_for_an_upgrade_is_saved_in_words_that_the_first_release_can_read`.

**Cost.** An empty bitmap in each batch. A querier of 0.3.0 says that such a host lacks a reading of a fact.
