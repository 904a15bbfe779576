# After a rollback, sweeps of a lost term outrank the present ones

**State:** fixed.

**Found by.** It was a known issue.

**How it showed.** Recorded sweeps could crowd out new ones until the registry next changed.

**Cause.** Only a restore published a new version, and a rollback was none.

**Fix.** Each new term makes a new keepsake. So a rollback that loses a term is [noticed](r3-005-rollback-is-not-noticed.md), and publishes a version.

**Test.** `a_rollback_that_loses_only_a_term_publishes_a_version` in `crates/tallyproof/tests/fleet/rollbacks.rs`.

**Cost.** Each keeper fetches a keepsake after each election.
