# 69. The lead moves for ever while no host answers

**State:** fixed

**How it showed.** With every host switched off and nobody asking, there were 8 elections in 25 s, and 7 in the next 25 s.

**Cause.** A leader that hears nobody reports that it reaches no store, and gives way. It forgot that as soon as its sweep ended, so it was soon given the lead again. A sweep that expected nobody counted too.

**Fix.** The silence stands until the querier hears a host, or a saved answer shows that another did. As a follower it sweeps about every 45 s to find out, so it can still take over from a leader that is cut off. A sweep of hosts that are all switched off or away does not count. The first case now has no election.

**Test.** `a_querier_that_heard_nobody_claims_no_reach_until_it_has_heard_somebody` and `hosts_that_are_all_switched_off_say_nothing_of_a_queriers_reach` in `crates/protocol/tests/fleet/overload.rs`.

**Cost.** While a fleet is dark without notice, the others sweep on [trial](74-a-leader-that-hears-less.md) ever more rarely, and each every 45 s once it has heard nobody.

**Checked.** Both tests fail with the fix undone. With real processes and every host switched off, the finished fix had no election in 50 s.

**Since then.** Trials are gone. [A sweep now outlives its sweeper](../takeover.md), and a dark fleet moves that role once.
