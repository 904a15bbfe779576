# Groups hide that a list is lacking

**State:** fixed

**Found by** a model checking recorded histories.

**How it showed.** A host matched two lists, of which one had just been published. `--hits` gave only the other's entry, in an answer with `groups_exact`. Grouped by `x in lists.a`, such hosts were in the failed group, and another group had [3, 7] for a true 9.

**Cause.** `hits` dropped a missing list's failure once another operand was true. And a failed value counted as a value of its own, although the host could belong in any group.

**Fix.** `group_by` fails on a host that lacks one of its lists. Every other group's interval allows for the failed group, and groups are exact only if there is none.

**Test.** `a_match_that_lacks_a_list_is_in_no_group_but_may_be_in_any` in `crates/protocol/tests/fleet/groups.rs`.

**Cost.** `verify` gives the wider intervals for earlier evidence too.
