# A readmitted host drops out when another is turned away

**State:** fixed

**Found by** a model following up a review of the design.

**How it showed.** Two matching hosts had called. For 3 s after one was readmitted, `verified` intervals ended at 1.

**Cause.** The cached outsiders were replaced whenever the new ones were no fewer, whoever they were.

**Fix.** As for [a host that has just enrolled](r3-023-enrolled-or-moved-host-is-ruled-out.md). The comparison of sizes is gone.

**Test.** `a_host_that_is_being_readmitted_stays_inside_the_interval_while_another_calls` in `crates/tallyproof/tests/fleet/population.rs`.

**Cost.** None.
