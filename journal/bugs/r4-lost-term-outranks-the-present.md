# Recorded orders of a higher term leave a store unheard

**State:** fixed

**Found by** a model attacking [the defence against replays](13-replayed-datagrams.md).

**How it showed.** 3,000 recorded sweeps of term 9 were played to relays that had lost their record of them. The present sweeper had term 1 and the same registry, and its question heard nobody in that store.

**Cause.** A relay served a sweep that another outranked only with what was left of the store's budget, and the recordings left nothing. A term is taken from the queriers' clocks when they all start, so a real one falls only if those have been set back.

**Fix.** Rank is now only a hint. Until a host has answered the sweep of highest rank, it and those that it outranks get every other turn. Only a later sweep of the same run shows for certain that a sweep has ended, and such sweeps go last. Those that are outranked share their turns by run, since a recording has many sweeps and few runs.

**What failed.** Sharing those turns by sweep passed the first test, and lost to a recording of 100 runs. Equal turns for all runs, whatever their rank, were not tried: they would let a recording of many short runs outweigh a present sweep whose first requests were lost.

**Test.** `orders_of_a_term_that_a_restore_lost_keep_out_no_sweep_of_the_same_registry` and `orders_of_many_lost_terms_keep_out_no_sweep`, in `crates/protocol/tests/fleet/replays.rs`.

**On real programs,** the bug did not show. Queriers ran with their clocks an hour ahead, and then with true ones. 1,929 recorded datagrams of orders were played within 0.8 s to relays that had lost their record, and the old programs still heard all 24 hosts on loopback.

**Cost.** During replays, a new sweeper's first sweep has half of a store's budget until a host answers, where it had all.
