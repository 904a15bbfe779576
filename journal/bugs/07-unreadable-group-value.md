# 7. One group value makes a saved answer unreadable

**State:** fixed

**How it showed.** After a group had the value `{"a":1,"$serde_json::private::RawValue":1}`, the stream of answers stopped for good, the history left the answer out, and `host show` failed.

**Cause.** `serde_json::Value` gives that key a meaning when it comes first, and writing the answer sorted it to the front.

**Fix.** A group value is read by a type of our own that gives no key a meaning, and one with a reserved key is shown as text. Saved answers are read in the same way, and listings and streams show their values as text too. The history no longer drops an answer without a word. An agent could also make `ask.py` reject an answer, by spelling a value in a second way, so that now merges spellings as the queriers do.

**Test.** Both tests in `crates/tallyproof/tests/fleet/group_values.rs`. One plants an answer as 0.2.0 saved it. `test_no_spelling_of_a_value_makes_the_groups_look_wrong` in `python/tests/test_saved.py`.

**Cost.** Such a group has `cut: true` and a string for its value, also when `verify` works it out from old evidence. Saved bytes do not change.

**Checked.** Ten more values were tried: another reserved key, nested and cut ones, a string that quotes one, and extreme numbers. `ask`, `ask.py`, the history, the stream and `host show` read them all.
