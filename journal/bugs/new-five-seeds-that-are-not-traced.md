# Five more seeds leave a host or a witness out

**State:** open

**How it showed.** Of 10,000 fresh simulator seeds on the last code, five broke a promise: uniform 10203651, 10204678 and 10204787, and uneven 10200397 and 10202136. Four gave a `suspect` answer although every store had an honest path, and one listed a host in reach as unheard or withheld.

**Cause.** Not traced. They read like the seeds of [bug 72](72-stores-with-an-honest-route.md) and of [the last hosts of large stores](new-the-last-hosts-of-large-and-far-stores.md). All five fail without the [last change to the protocol](new-a-stalled-sweep-gives-up-early.md) too.

**Fix.** None was tried.

**Test.** Expected to fail, in `crates/lab/src/simulator/seeds/mod.rs`: `many_witnesses_arrive_over_an_honest_path`, `one_of_three_hosts_is_heard_over_an_honest_path`, `the_last_of_eight_witnesses_arrives_over_an_honest_path`, `a_host_is_heard_over_uneven_links_that_lose_nothing`, `two_of_three_witnesses_arrive_over_an_honest_path`.

**Cost.** None.

**Still open.** About one simulated run of faults in 2,000 gives a `suspect` answer, or leaves a host unheard, although every store has an honest path. Five such seeds have not been traced.
