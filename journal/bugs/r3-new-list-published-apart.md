# Publishing or withdrawing a list takes another with it

**State:** fixed. [A later rule](../feeds-with-two-readings.md) replaced this fix and its tests.

**Found by** a model testing lists.

**How it showed.** `list publish x` replaced the entries of an `x_domains` that somebody had published by itself, and `list withdraw x` ended it.

**Cause.** Only their names said which lists one file had given.

**Fix.** A list saves the name under which it was first published. It is changed only under that name or its own, and the querier refuses a file that would take another's list. `list check x` still goes by names, since it changes nothing and prints what it asks.

**Test.** `a_files_lists_leave_alone_one_that_was_published_apart_under_their_name_and_a_kind` in `crates/tallyproof/tests/fleet/changes.rs`.

**Cost.** A list's row has one more field, which earlier releases ignore.
An earlier release's command line sends a file's lists one by one, so those of a feed that it begins after the queriers' upgrade count as published apart. A newer one is then refused that name until they are withdrawn.

**What is left.** A list that an earlier release made goes by its name until it is withdrawn, since its row is the same either way. `an_old_list_that_was_published_apart_stays_apart` in `crates/published/src/lists/rows.rs` is expected to fail.
At first its next publication settled that. A tester showed that correcting one list of an old feed then got that feed refused for good, so this was undone. The same befell an old feed that gained a kind under the old command line, so such a list now goes by its name too.
