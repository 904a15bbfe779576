# A brief made matching hosts fail

**State:** partly fixed

**Found by** a model testing [briefs](../briefs.md), before their release.

**How it showed.** `size(files.filter(f, f in [ten hashes])) > 0` counted 10 hosts with 7,000 files each. In a volley it was a `verified` 0, with those hosts failed and in the interval.

**Cause.** Once a host had put one hash back, it copied every literal list that it searched, and ran out of its budget.

**Fix.** It copies a list only for a value that is one of the hashes.

**Test.** `a_match_does_not_make_the_rest_of_an_abridged_question_cost_more` in `crates/question/tests/abridged.rs`.

**What is left.** A host on which thousands of values each equal a hash still fails, if the question goes through them all. `thousands_of_matches_do_not_make_an_abridged_question_cost_more` is expected to fail.
