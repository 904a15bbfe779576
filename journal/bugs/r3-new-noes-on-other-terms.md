# No's to another list or period hide matches

**State:** fixed

**Found by** a model testing counts.

**How it showed.** Matches went silent, and the answer was a `verified` 0 with no `silent_hosts`. Either a shorter list had been asked about while it spread, or they had said no over one period before they matched over another.

**Cause.** A host that lacked the new list inherited its match, and its no then cured the old version too. And a no was held against later matches for ever.

**Fix.** Inherited hosts are kept apart, and cure nothing else. A match ends the no's to the same words.

**Test.** `a_no_to_a_list_that_a_host_never_matched_cures_no_other_version` and its neighbour in `crates/protocol/tests/fleet/remembering.rs`.

**Cost.** A saved question has one more list at its end, which earlier rows may lack.
