# A relay is named for a store whose hosts do not know of it yet

**State:** partly fixed

**How it showed.** In the audit with seed 9003, `relay remove r76` gave store s20 to honest r15, which served no other. The agents learnt of r15 7 to 11 s later. Seven answers in that time named it as an unproven dropper, which breaks promise D30. Their counts were right.

**Cause.** The querier blamed every route in its own registry that brought no witness. But hosts open the links, and may learn of a new relay only at their next check-in. `store move` had the same fault. So had the relay that *loses* a store, since it follows an announced version 3 s before the queriers do.

**Fix.** Every querier notes which relays each store gains or loses, when a version is announced and when it comes into force. For a check-in period and 15 s, that store's witnesses count against no route to such a relay. The relay's other stores count as before. Only another change of that same pair starts the wait again, so a dropper cannot renew it.
A new store gets no wait, since its hosts are told of its relays when they enrol. Followers keep the same notes, so a change of leader loses none. A quarantine changes no paths, and the blame for stores that are cut off already waited for a period.
A relay that changes its own address gets no such wait, or a dropper could do so for ever. Until its hosts follow, it looks like a dead relay.

**Test.** `a_stores_new_relay_is_not_named_before_the_hosts_can_have_learnt_of_it` and `a_relay_is_not_named_for_a_store_that_it_has_just_been_told_to_give_up` in `crates/protocol/tests/fleet/wrongly_named.rs` fail without the fix. The two tests after them show that droppers are still named. `a_querier_that_has_just_started_names_a_dropper_at_once` fails with the first form of the fix. `a_querier_that_starts_just_after_a_move_does_not_name_the_new_relay` is expected to fail, and shows what is left.

**Cost.** A dropper or a dead relay whose stores have all just been moved to it is named one check-in period later, which is 15 minutes by default. Counts, statuses, routes, proofs and the naming for cut-off stores do not depend on it. No format or timing of the protocol changes.

**Checked.** The first form of the fix also waited for new stores. To a querier that is starting every store is new, so it named no dropper for 15 minutes: `tallyproof-lab attack masked-droppers --agents 4000` named 0 of 3, and missed two targets. That wait is gone, and the same seed names 3 of 3 within 9 questions. Ending a wait once the path has carried a witness would not do, since one host that knows a relay says nothing of the others, and a dropper carries none. To date each path, the registry's format would need a time for it, which was not tried. A second checker read the narrower rule and ran its tests, and found no fault.

**The rest, later.** The registry now dates each new link, so a querier that starts later waits too, and the test that was expected to fail passes. A relay's new address gets the wait as well, but only once in two days (`a_new_address_excuses_a_relay_once`). One that moves again within that time can still be named until its hosts follow. See [healing](../healing.md#who-is-named).
