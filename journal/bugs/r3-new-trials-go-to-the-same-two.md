# Trials go to the same two queriers

**State:** fixed

**Found by** a model checking [another fix](r3-new-pulses-move-the-lead-for-the-worse.md) on real processes.

**How it showed.** Three queriers of one data centre could not reach a store, and the other two could. In one run the lead never went to those, and 46 of 50 answers were `suspect`.

**Cause.** A trial went to the first querier that offered one, unless that had had the last. So two that shared the leader's fault could take turns, while the pauses doubled.

**Fix.** Once two have been tried, a querier that has not may start 2 s early.

**Test.** `every_querier_gets_a_trial_although_the_nearest_always_offer_first` in `crates/asking/src/handover.rs`.

**Cost.** The third and fourth trials come 2 s sooner. The querier that can help may still be tried only after 13 s, or 31 s if it is the only one.
