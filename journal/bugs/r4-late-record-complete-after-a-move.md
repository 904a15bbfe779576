# A late record was complete although its hosts did not know their new relays

**State:** fixed

**Found by** a model testing counts, and traced by another.

**How it showed.** Three records of questions asked 8 to 15 s after a `store move` were `complete`, and lacked running hosts of that store.

**Cause.** A record was complete if some route to the store had answered pings throughout, and the registry had not changed since the question. The new relays answered, but hosts open their links, and had yet to learn of them.

**Fix.** A route counts only once the store's hosts must know of it. The querier already keeps that time, so as not to blame a new relay. Otherwise the record gives the registry as its reason.

**Tests.** `no_record_is_complete_while_the_hosts_of_a_moved_store_may_not_know_their_relays` in `crates/protocol/tests/fleet/late_records.rs`, and `a_late_record_is_not_complete_if_its_hosts_store_was_moved_just_before` in `crates/tallyproof/tests/fleet/late_records.rs`. The random run that first showed it was not repeated.

**Cost.** After a store loses all its relays, a record that lacks one of its hosts is incomplete for a period of check-ins and a little more, about 16 minutes by default. Most hosts follow within a minute, but nothing tells the querier which have.

**Still open.** A querier that starts just after a move, and after a snapshot of the registry has replaced that version, does not know of the move.
