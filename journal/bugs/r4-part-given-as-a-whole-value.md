# A map that held a gap, and infinity, were given as exact values

**State:** fixed

**Found by** a model testing the clients, and another testing the core.

**How it showed.** `--by seen` was exact while `seen.domains` had a gap. A division of doubles by zero was put in an exact group of `null`.

**Cause.** A gap was looked for only at the value's own address. `serde_json` writes `null` for a number that JSON lacks.

**Fix.** Both values fail. Writing `"Infinity"` would have left a summary's `greatest` wrong.

**Test.** `a_value_that_holds_a_list_with_a_gap_is_not_given_as_whole` in `crates/question/tests/gaps.rs`, and `a_number_that_json_lacks_is_not_given_as_null` in `crates/question/tests/false_answers.rs`.

**Cost.** A host with a gap in one of osquery's tables shows no value for all of `osquery`.
