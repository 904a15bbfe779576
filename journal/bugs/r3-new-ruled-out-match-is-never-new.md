# A match that was once ruled out is never new again

**State:** fixed

**Found by** a model testing the clients. Keeping matches that are ruled out brought it.

**How it showed.** A host matched `host in lists.pci && bad`, left the list and was cured. Its page still listed the monitor. When it was infected and put back during a later alarm, no event named it.

**Cause.** One set held both the matches that count and those that are ruled out, so each reader had to tell them apart.

**Fix.** Each kind has its own set.

**Test.** `a_match_that_was_ruled_out_is_new_when_it_is_back` in `crates/monitors/src/histories.rs`.

**Cost.** One more table, which earlier releases ignore.
