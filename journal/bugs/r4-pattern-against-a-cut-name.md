# `matches` denies a cut name in a row with no column of a process

**State:** fixed

**Found by** a model that was mending false no's.

**How it showed.** Linux keeps `kinsing-watchdo` of `kinsing-watchdog`. A pattern for the whole name fails on an osquery row that has a `pid`, and is a no on one that has only `name`.

**Cause.** Such a row may not be a process's. So its name fails only against a text that runs on from its end (`runs_on` in `texts.rs`), and patterns had no such rule.

**Fix.** Patterns have the same rule. One fails if a match that began before the name's last three bytes is still under way at its end. The pattern's automaton shows that, by being in another state than those three bytes alone lead to. Failing every pattern that might match a longer name would spoil the no's of any table with a name of 15 bytes.

**Cost.** A pattern that is too large for a table fails on every such name that it does not match.

**Test.** `a_pattern_does_not_deny_a_cut_name_in_a_row_with_no_column_of_a_process`.
