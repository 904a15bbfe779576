# A relay is named for a store whose hosts do not know of it yet

**State:** fixed

**How it showed.** In the audit with seed 9003, `relay remove r76` gave store s20 to honest r15, which served no other. The agents learnt of r15 7 to 11 s later. Seven answers in that time named it as an unproven dropper, which breaks promise D30. Their counts were right.

**Cause.** The querier blamed every route in its own registry that brought no witness. But hosts open the links, and may learn of a new relay only at their next check-in. `store move` had the same fault. So had the relay that *loses* a store, since it follows an announced version 3 s before the queriers do.

**Fix.** Every querier notes which relays each store gains or loses, when a version is announced and when it comes into force. For a check-in period and 15 s, that store's witnesses count against no route to such a relay. The relay's other stores count as before. Only another change of that same pair starts the wait again, so a dropper cannot renew it.
A new store's paths are new too. Followers keep the same notes, so a change of leader loses none. A querier that restarts catches up from the fleet's first registry, and so takes every later path for new. A quarantine changes no paths, and the blame for stores that are cut off already waited for a period.
A relay that changes its own address gets no such wait, or a dropper could do so for ever. Until its hosts follow, it looks like a dead relay.

**Test.** `a_stores_new_relay_is_not_named_before_the_hosts_can_have_learnt_of_it` and `a_relay_is_not_named_for_a_store_that_it_has_just_been_told_to_give_up` in `crates/protocol/tests/fleet/wrongly_named.rs` fail without the fix. The two tests after them show that droppers are still named.

**Cost.** A dropper or a dead relay whose stores are all new to it is named one check-in period later, which is 15 minutes by default. Where the stores enrolled after the fleet was made, that goes for every relay while the leader has run for less than a period. Counts, proofs and the naming for cut-off stores do not wait. No format or timing of the protocol changes.
