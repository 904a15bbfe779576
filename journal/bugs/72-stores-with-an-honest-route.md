# 72. `verified` answers lack whole stores that have an honest route

**State:** partly fixed

**How it showed.** With a fifth of the relays dropping, at 300 questions a minute, 49 of 150 answers heard nobody in some store that had an honest, live route. `simulate --profile uniform --replay 7100178` lost such a store too.

**Cause.** While many flows lacked something, each repeated every third of a second over one route to each relay. So each of a silent store's nine routes got a single try.
In the seed, relays were dropping or isolated, and each link was out for a fifth of the time, in spells of 100 ms. The store was given up after 1.7 s, with over half of the question's time unused. That wait suits a store whose routes all work.
Three of 10,000 later seeds are what is left of this. In uneven 10101648 and 10103028, an idle sweep asked a store with a single route 34 times in about 1.6 s. Its host replied, but several short outages, on two links or on the leader's only one, met each reply on the way up. The leader's list of unheard stores is that of its latest sweep, so it named the store. The first has passed since [stalls were mended](new-a-stalled-sweep-gives-up-early.md), perhaps only by timing. The second has passed since sweeps were dated, which changed its losses and no rule. In uniform 10100764, one route of four was honest, and bursts on it took all seven repeats of a request for witnesses that its top relay sent, so the answer was `suspect`.

**Fix.** A part that has brought no receipt, or none of its witnesses, is repeated over every route at least every 160 ms. If over a tenth of the parts are like it, up to three tenths share that many repeats, so the most load that this can cause is as before. A relay that alone brings anything is given all of the part's hosts. The first run then gave 0 of 150.
A silent store that may have few routes left is sought until the question's last moment, and if its receipts were late, its witnesses get longer too. That includes one that a sweep has lost in the last ten minutes, so a long burst is a surprise only once.
The seed's failing question was then verified, but a later one failed, after eleven more relays have died. A trace shows stores with one working route of 27, of which a round takes nine, so that route had only seven tries. Always adding the route that last worked, or taking all 27, only moved the failure to another store, and neither was kept.

**Test.** `a_silent_store_gets_several_tries_over_every_route_however_busy_the_querier_is` and `it_gets_them_while_many_other_stores_are_silent_too` in `crates/protocol/tests/fleet/overload.rs`. `a_near_store_that_may_have_few_routes_left_is_sought_until_the_last_moment` in `late_hosts.rs` there, and `a_store_that_one_burst_has_cost_an_answer_outlasts_the_next` in `overload.rs`. The seed has since passed, but only because other changes moved its timing. `a_store_that_has_just_been_left_one_route_outlasts_a_long_burst_of_losses` in `overload.rs` shows what is left. So does `witnesses_outlast_bursts_on_the_only_honest_route` in `crates/lab/src/simulator/seeds/mod.rs`.

**Cost.** More orders for silent stores. A store that goes dark holds its second answer for 2.7 s instead of 1.7 s, and its first too under a new leader, or after its primary has once failed.

**Checked.** The tests of many silent stores and of the last moment each failed with its fix undone. A store that has just been left one route outlasts a burst of 0.6 s, but not one of 2.4 s.

**Why no fix is possible.** Until a burst ends, the querier sees just what it would of a dark store: a relay that hears nobody sends nothing, and a word from it could be a lie. So whenever the querier stops, some burst is longer.
For a store with no history of trouble, stopping at 1.7 s is a choice. Seeking every silent store until the last moment was tried again. It failed only `a_question_that_is_answered_early_lists_the_stores_that_it_did_not_hear`, which needs a dark store to be given up by then. But it did not outlast the burst of 2.4 s either, which would need nearly all of the question's time for every store that goes dark.

**Still open.** A store with only one honest, lossy route can still go unheard while over three tenths of the stores are silent, or over a tenth in a fleet that is behind, or if outages on that route meet every try for over 2 s, or for over 1.3 s the first time. It is then listed, in the answer and among the outages until the next sweep, and the interval allows for it. If only its witnesses are lost, it is counted, and the answer can be `suspect`.
