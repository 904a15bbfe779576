# A lost reply makes a host's own disk older

**State:** fixed

**Found by** a model testing counts.

**How it showed.** An agent's notice was saved, and it never got the reply. It answered, restarted, and was listed as `older_disk` for good.

**Cause.** The queriers dated the run, since it had leave. It did not know that, and did not date its disk.

**Fix.** A disk also keeps the last run that answered without leave, and its date. That counts only if the ledger had given that very run leave.

**Test.** `a_disk_keeps_the_date_of_a_run_that_never_heard_that_it_had_leave` in `crates/protocol/tests/fleet/runs.rs`.

**Cost.** One more slot in the replay window, which earlier releases pass over, and two more parameters of a notice.
