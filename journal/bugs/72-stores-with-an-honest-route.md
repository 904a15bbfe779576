# 72. `verified` answers lack whole stores that have an honest route

**State:** partly fixed

**How it showed.** With a fifth of the relays dropping, at 300 questions a minute, 49 of 150 answers heard nobody in some store that had an honest, live route.

**Cause.** While many flows lacked something, each repeated every third of a second over one route to each relay. So each of a silent store's nine routes got a single try.

**Fix.** A part that has brought no receipt, or none of its witnesses, is repeated over every route at least every 160 ms. That holds while under a tenth of the parts are like it, since more would be the load of [bug 1](01-collapse.md). A relay that alone brings anything is given all of the part's hosts. The same run now gives 0 of 150.

**Test.** `a_silent_store_gets_several_tries_over_every_route_however_busy_the_querier_is` in `crates/protocol/tests/fleet/overload.rs`. `it_gets_them_while_many_other_stores_are_silent_too` there is expected to fail.

**Cost.** More orders for silent stores.

**Checked.** The test fails with the fix undone. With a fifth of the relays hostile and 12% of 20,000 hosts offline, none of 150 answers lacked a store that was in reach.
Of 600 fresh seeds, `simulate --profile uniform --replay 7100178` lost such a store, under loss in bursts with dropping and isolated relays. It lost the same store before the fix. The cause was not traced.

**Still open.** Under heavy load, while over a tenth of the stores are silent at once, a store with only one honest route can still go unheard. One seed in 600 also lost a store that was in reach, under loss in bursts. The store is then listed, and the interval allows for it.
