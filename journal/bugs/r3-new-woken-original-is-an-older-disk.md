# An original that wakes is taken for an older disk

**State:** fixed

**Found by** a model tracing a test that failed now and then.

**How it showed.** A frozen host woke after its older copy had stopped, and asked for leave before any sweep had reached it. It was then itself listed as `older_disk`.

**Cause.** Its disk was held against the copy's answers. Usually a sweep had dated it by then.

**Fix.** The run that a listed older disk replaced is not judged.

**Test.** `the_run_that_an_older_disk_replaced_is_not_itself_doubted_when_it_turns_up` in `crates/tallyproof/tests/fleet/forgetting.rs`.

**Cost.** None.
