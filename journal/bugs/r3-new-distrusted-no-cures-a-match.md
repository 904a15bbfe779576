# A distrusted no cures a remembered match

**State:** fixed

**Found by** a model testing counts.

**How it showed.** Three matches went silent, and clean copies of their older disks ran for a while. The question was then a `verified` 0 with no `silent_hosts`.

**Cause.** The memory took the sweep's receipts as they came. Only the answer's own copy turned those no's into failures.

**Fix.** The protocol is told which hosts are in doubt, before each question and four times a second.

**Test.** `a_no_that_may_be_another_machines_cures_nothing` in `crates/protocol/tests/fleet/remembering.rs`.

**Cost.** None.
