# A stolen agent can have an honest primary replaced

**State:** fixed

**How it showed.** The test of spoiled aggregates failed once its querier sent a term, as real ones do: a store's budget seemed to fall by up to a third. No answer was wrong.

**Cause.** No budget fell, and the term only changed which datagrams were lost. After an agent's wrong tag, the primary sends its receipts again one by one, and the other relays join in. They brought 13 of 149 first, which counted as the primary's failure. The next relay took over with a lower budget, and the store got the longer waits of one that may have few routes.

**Fix.** The new timing core replaces a primary only if the others bring over four times as many hosts as it does, of those that any of them could have brought. The test then passed on all its 60 seeds, in each of three draws. Before that, for a while, a primary whose aggregate was spoiled was replaced only if the others brought most of the part. That was worse than the bug, and was undone. The querier cannot tell whether an agent or the relay made a wrong tag, so any such excuse serves a hostile primary too.

**Test.** `stolen_agents_depose_no_primary_whatever_is_lost` in `crates/protocol/tests/fleet/outages.rs` showed the bug. `a_primary_that_leaves_hosts_out_is_replaced_though_it_also_brings_a_wrong_tag` in `patience_attacks.rs` beside it guards against the fix that was undone.

**Cost.** None.

**Checked.** With the fix that was undone, a hostile primary that sent one wrong tag and left out 45 of 100 hosts kept its place for good. Answers took 0.4 to 1.1 s longer on all but the narrowest link. On a narrow satellite link, where it also trickled, 5 of 16 answers missed a match, against 1 of 16 when it was replaced.
