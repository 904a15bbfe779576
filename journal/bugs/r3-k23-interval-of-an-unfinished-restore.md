# The interval of an unfinished restore lacks hosts

**State:** fixed

**Found by** a model auditing every no.

**How it showed.** Two matching hosts enrolled after the backup, and no keepsake came back. The answer was `incomplete`, with the interval [0, 1].

**Cause.** The interval ended at the machines that the querier knew.

**Fix.** While the registry may lack hosts, every interval ends at 4,294,967,295, which is shown as "or more". The evidence says so with `coverage.open_ended`, so earlier evidence gives the answer that it gave.

**Test.** `an_unfinished_restore_allows_for_hosts_that_nothing_records` in `crates/tallyproof/tests/fleet/rollbacks.rs`.

**Cost.** A verifier of an earlier release rejects the evidence of those answers.
