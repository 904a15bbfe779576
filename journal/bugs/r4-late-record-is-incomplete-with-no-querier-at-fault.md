# A late record is incomplete with no querier at fault, and blamed the querier

**State:** partly fixed

**Found by** the audit's row A21, which allows an incomplete record only if a querier failed or the registry changed.

**How it showed.** Every record that broke the row said "the querier was interrupted while it listened for late hosts, or a store was too slow to be asked in full". [The audit](../audit-of-0.3.1.md) has the counts. None was wrong about a host.

**Cause.** That sentence stood for three causes, and named one of them not at all.

| Cause | Seen when |
|---|---|
| No route through the relays to some missing host lasted. | Every top relay died. |
| The sweeper handed over a sweep that had both answered and open questions. Relays then send its late receipts to the successor, which keeps no record for the answered ones. | Relays hid a quarter of the fleet, so the sweeper took its own answers for poor. |
| Many hosts of a store came late, and another never came. Relays spare a store that is behind, and do not say whom they have asked. | A cut ended while a volley was open. |

**Fix.** The record names its own cause, so an operator looks at the relays or the store, and not at a healthy querier.

**Test.** `a_record_is_complete_only_if_one_of_the_stores_own_relays_has_lasted` and `nor_is_one_that_lacks_a_few_hosts_of_a_slow_store`, in `crates/protocol/tests/fleet/late_records.rs`, now demand the reason.

**Cost.** None.

**Still open.** Those records are still incomplete, so A21 still breaks, and the row was left as it is. None of these was built.

- With no route, nobody asked the missing hosts, so `complete` would be false. The path with no relay asks only as many as a `verified` answer may lack, which is what keeps a dark fleet from flooding the sweeper.
- The old sweeper could finish its sweeps, as it does in a slight handover. But it hands them over so that a better link can save their open questions, and those matter more than a record.
- The successor could keep those records. It would need each answer's doubted hosts and old agents, which only the querier that concluded the answer has.

**Expected failures.** `a_late_record_is_complete_although_its_sweep_is_handed_over`, and `every_host_of_a_slow_store_is_in_the_late_record`.
