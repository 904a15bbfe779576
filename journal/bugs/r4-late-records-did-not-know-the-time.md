# Late records were complete after a freeze, and incomplete for no reason

**State:** fixed

**Found by** a model that traced the audit's row A21, which had been given an excuse in 0.3.0.

**How it showed.** With no fault at any querier, records that lacked a hidden host said that the querier was interrupted: 65 records of 179, in three scenes of hiding. And a record was `complete` although every querier had been frozen for 2 s while it was open.

**Cause.** The querier's service had to call `note_awake` with each round of pings. That call was lost in the merge that brought takeovers. The one test made the call itself, and so still passed.

Without it, the querier noticed no freeze once a sweep had closed. Nor did it know that a record was open, so it pinged the lower relays every 5 s, and still demanded that one had been heard in the last 3 s.

**Fix.** `gauge_reach`, which the service calls to ping, does it. `note_awake` is no longer public. In the same scenes and one more, none of 210 records then gave that reason.

**Tests.** `a_late_record_is_not_complete_if_the_queriers_were_frozen_while_it_was_open` in `crates/tallyproof/tests/fleet/late_records.rs`. The tests in `crates/protocol/tests/fleet/late_records.rs` now ping as the service does.

**Cost.** While a record is open, each lower relay is pinged about every 2 s, as was meant.

**Still open.** A21 still breaks, for another reason: "some unheard hosts were taken to be off, and were not listened for". By reading, the sweep takes a host to be off, and the answer lists it as unheard since its notice has ended meanwhile. That was 3 records in each run, just as hosts restarted. Another 28 came while starved queriers kept changing their leader, and were not traced. Such a record is true, but the row allows it no excuse.
