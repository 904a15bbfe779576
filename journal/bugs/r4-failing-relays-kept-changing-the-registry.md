# Relays that kept failing kept changing the registry

**State:** fixed

**Found by** the runs with [a million hosts](../a-million-hosts.md).

**How it showed.** One machine of twenty lost much of its time and packets. An idle fleet issued a registry every 10 s, and each querier's API threads took 0.7 of a core.

**Cause.** An extra path ended once the relays that it went round had been back for 15 s, however often they had failed. Each end and each new start is a version of the registry.

**Fix.** A relay that fails again within 45 s of counting as steady must stay back four times as long: one minute, then four, then ten. So each path comes and goes about twice, and then stays.
With real top relays frozen for 10 s in every 40, four times, the paths changed 8 times before and 3 times after.

**Cost.** After repeated failures, extra paths last for up to ten minutes longer. A new sweeper starts again from 15 s.

**Test.** `relays_that_keep_failing_keep_their_extra_paths_and_cost_few_versions_of_the_registry`, in `crates/protocol/tests/fleet/healing.rs`. It was not run again at a million hosts.
