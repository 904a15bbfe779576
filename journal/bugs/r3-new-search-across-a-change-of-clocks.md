# A search by time finds nothing after the clocks have changed

**State:** fixed

**Found by** a model reading the console's code.

**How it showed.** In Berlin in July, History found no answer by the time that its table gave for one in January. `answer list` had the same rule.

**Cause.** Times were shown at their own day's offset from UTC, and searched at today's.

**Fix.** Both clients send the offset at the day and time that the search names.

**Test.** `history finds an answer by its time after the clocks have changed` in `crates/tallyproof/tests/console/unsaid.test.js`, and `a_search_goes_by_the_clocks_of_the_time_that_it_names` in `crates/tallyproof/src/analyst/saved.rs`.

**Cost.** None. A search still has one offset, so the day of a change starts an hour off, and of an hour that comes twice only the first is searched.
