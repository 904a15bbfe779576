# A host with a gap in its list was in no other group's interval

**State:** fixed

**Found by** a model testing the core.

**How it showed.** Six hosts have `[a, b]`, and one of them knows only `[a`. The group `[a, b]` had the interval [5, 5]. `groups_exact` was false.

**Cause.** `Breakdown::of_grouping` added the matches that failed to each upper end, and not those whose lists are open.

**Fix.** It adds every match whose value is not known. The rule is part of the evidence, so such an answer has [version 6](../evidence-6.md), and saved ones come out as they did. A group whose text was never fetched is still taken for a whole value.

**Test.** `a_list_with_a_gap_may_be_that_of_another_group`, and `version_6_verifies_only_by_its_own_rules`.

**Cost.** Verifiers of 0.3.0 refuse such an answer.
