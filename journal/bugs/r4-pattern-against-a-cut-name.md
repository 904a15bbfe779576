# `matches` denies a cut name in a row with no column of a process

**State:** open

**Found by** a model that was mending false no's.

**How it showed.** Linux keeps `kinsing-watchdo` of `kinsing-watchdog`. A pattern for the whole name fails on an osquery row that has a `pid`, and is a no on one that has only `name`.

**Cause.** Such a row may not be a process's. So its name fails only against a text that runs on from its end (`runs_on` in `texts.rs`), and patterns have no such rule.

**Fix.** Not made. Failing every pattern would spoil the no's of any table with a name of 15 bytes. Selecting `pid` in the query avoids it.

**Test.** `a_pattern_does_not_deny_a_cut_name_in_a_row_with_no_column_of_a_process`, which is expected to fail.
