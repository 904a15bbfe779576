# An interval that assumed chance is shown as certain

**State:** fixed

**How it showed.** For evidence of 0.2.0, with 19 matches and 8 absent hosts, `tallyproof verify` printed "Interval: 19 to 22", the words for a range that holds whoever chose those hosts. `watch` put the upper end of a 0.2.0 querier's interval under AT MOST.

**Cause.** Clients tell the two kinds of `interval` apart by whether there is a `likely_interval`. Both verifiers added one to all evidence of version 3, and `watch` did not look.

**Fix.** There is a `likely_interval` only if `interval` allows for every absent host in scope. Without one, AT MOST is empty, in the console too.

**Test.** `an_interval_that_assumed_chance_does_not_pass_for_one_that_is_certain` in `crates/sketch/tests/old_evidence.rs`. `python/tests/test_saved.py` no longer overlooks that field. `an_interval_that_assumes_chance_is_not_shown_as_the_most` in `crates/tallyproof/src/analyst/watch.rs` has the column.

**Cost.** None.

**Checked.** Somebody else found that both verifiers use the same condition, and added tests for the column and for `ask.py` with an old querier. The column's tests fail without the fix, for both the command line and the console.
