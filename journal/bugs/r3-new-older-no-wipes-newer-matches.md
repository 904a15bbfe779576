# An older sweep's no's wipe newer matches from memory

**State:** fixed

**Found by** a model testing counts.

**How it showed.** Two callers asked the same question as an outbreak began. The first sweep heard no match and ended last. When the 20 matches went silent, the question was a `verified` 0.

**Cause.** Any no from the querier's own sweep cured a match, whenever that sweep had begun. The evidence of an attempt that was cut short was dated by its arrival.

**Fix.** One rule holds for every source: a no cures nothing if the question has been asked in a later sweep.

**Test.** `the_noes_of_a_sweep_that_ends_last_cure_no_match_of_a_later_one` in `crates/protocol/tests/fleet/remembering.rs`.

**Cost.** None.
