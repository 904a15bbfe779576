# A list on its way is worded as "Time ran out"

**State:** fixed

**Found by** a model using the console in Chromium.

**How it showed.** That was the headline of an answer of 0.4 s.

**Cause.** It was the wording for any incomplete answer with no other.

**Fix.** The headline says how many hosts the list has yet to reach.

**Test.** `a_list_on_its_way_is_not_said_to_be_a_lack_of_time` in `crates/api/src/explain/waiting.rs`.

**Cost.** None.
