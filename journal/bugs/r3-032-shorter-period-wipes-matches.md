# The same words over a shorter period wipe the memory of matches

**State:** fixed

**Found by** a model testing counts.

**How it showed.** Twenty hosts matched over a day, and none over an hour. When the twenty then went silent, the day's question was a `verified` 0.

**Cause.** The memory went by the expression alone, so a no for one hour, or for another version of a list, passed for a cure.

**Fix.** An entry is for the words, the period and a hash of the lists. A question that is new on those terms starts from a copy of the latest in the same words, so a silent match is still listed when a feed changes. Rows of earlier releases read as having no terms.

**Test.** `a_no_cures_only_the_period_and_the_lists_that_it_answered` in `crates/protocol/tests/fleet/remembering.rs`.

**Cost.** A monitor with matches keeps an entry for each version of its list, for a day.

**Checked.** Another model found that nothing cured the matches of a list's old version, so cleaned hosts that went silent made answers `suspect`. A host that matches and then says no with the same lists is now cured for the other versions too. And one that has said no on some terms is never held against those very terms.
