# An unnamed group was taken to have no gap

**State:** fixed

**Found by** a model that was writing [version 6 of the evidence](../evidence-6.md).

**How it showed.** Two hosts have the list `["a","b"]`, and a third has a value whose text was not fetched. That may be `["a"` with a gap, but the first group's interval was `[2, 2]`. It was shown by a test, and not on a running fleet.

**Cause.** Only named values were looked at for gaps.

**Fix.** If any named value is a list, each unnamed group counts as a list with a gap, and the evidence is of version 6. Doing so for every answer with an unnamed group would widen those of texts and numbers too, which can have no gap.

**Cost.** An answer with over 12,000 different lists has wider intervals, and verifiers of 0.3.0 refuse it. If no list at all is named, unnamed groups do not allow for each other.

**Test.** `an_unnamed_value_may_be_a_list_with_a_gap`.
