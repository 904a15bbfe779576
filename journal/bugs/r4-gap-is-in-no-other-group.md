# A host with a gap in its list is in no other group's interval

**State:** open

**Found by** a model testing the core.

**How it showed.** Six hosts have `[a, b]`, and one of them knows only `[a`. The group `[a, b]` has the interval [5, 5]. `groups_exact` is false.

**Cause.** `Breakdown::of_grouping` adds the matches that failed to each upper end, and not those whose lists are open.

**Fix.** Not made. The rule is part of evidence 5, from which verifiers work out saved answers, so it needs a version 6. Sending such hosts to the group that failed would need none, but would hide the items that they do know.

**Test.** `a_list_with_a_gap_may_be_that_of_another_group`, which is expected to fail.
