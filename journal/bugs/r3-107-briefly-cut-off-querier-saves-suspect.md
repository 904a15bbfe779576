# A querier that is briefly cut off saves a false `suspect`

**State:** fixed

**Found by** a model checking recorded histories.

**How it showed.** A follower's network was out for about 4 s. It swept alone, heard nobody, and saved that once its link was back.

**Cause.** One sync at any time before the deadline made the whole sweep current. The same held for a leader that was cut off after its sync.

**Fix.** A `suspect` answer counts as out of touch if, during its sweep, the querier lost both its leader and every route to some store. Relays cannot cause the first. A querier that is back in touch then asks the leader, if there is time.

**Test.** `a_querier_that_is_briefly_cut_off_saves_no_suspect_answer` in `crates/lab/tests/interface/own_trouble.rs`, and `a_querier_that_is_back_in_touch_after_sweeping_alone_asks_the_leader` in `crates/protocol/src/forwarding/tests.rs`.

**Cost.** While all of a store's top relays are dead, a `suspect` answer whose sweep meets an election is asked again or not saved.
