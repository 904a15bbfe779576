# A hidden fifth of a busy fleet is refused, and not flagged

**State:** partly fixed

**Found by** a model scoring the simulator, and one measuring at full size.

**How it showed.** At five questions a second, relays that dropped a fifth of the hosts had 69% of them refused, and 90% if the rest of the fleet was late too.

**Cause.** A spoiled sweep with late flows was taken for overload. That cut the work in flight and lengthened the time that a sweep was thought to need, so most questions never started. The cuts went on even after a lone question had shown that the load was not the cause.

**Fix.** A queue keeps delivering, and hidden hosts do not come. So a sweep that lacks a fifth after its receipts have dried up shows hiding. From then on nothing is refused for the fleet's sake, until a sweep lacks less or hears clearly fewer hosts. Receipts that are released after the answer change nothing. A first form took one large store on a full DSL line for hidden, and lifted the limits when no question was waiting; each failed a test of the simulator. [The new timing core](../timing-core.md#the-merge) keeps the finding, and not the lifted limits whose cost is given below.

**Test.** `hiding_in_a_larger_late_fleet_has_few_questions_refused_in_the_end` in `crates/protocol/tests/fleet/modest_load.rs`, and `hiding_under_load.rs` beside it.

**Cost.** While a fifth is hidden or down, a sweep may carry 64 questions and start with 3 s left. In the simulator those `suspect` answers lacked a further 0.5% to 1% of the hosts in reach, and 5% where every line had grown 0.4 s longer. With 2.6 s, answers ran out of time.

**Still open,** only where the direct path is blocked or flooded, since [probes](r4-stalling-relays-got-questions-refused.md) tell the two apart otherwise. While late receipts are still pouring in at the deadline, or if relays hide only from sweeps that are shared, the querier gets the same bytes as from an overloaded fleet. It refuses, which claims nothing of either. Hiding under a tenth of a late fleet is refused as before.
`nor_does_keeping_late_receipts_coming_until_the_deadline` in `hiding_under_load.rs` is expected to fail. [Runs on real sockets](../a-hidden-fifth.md) have the rates.
