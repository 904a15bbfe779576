# A busy sweeper calls witnesses withheld that it requested too late

**State:** fixed

**Found by** a model measuring at full size.

**How it showed.** At 400,000 honest hosts and 2,000 questions a minute, 4 of 999 answers were `suspect` for want of a witness, and advised `store move`. Those four were not traced, and 850 simulated questions among 24,000 hosts gave none. Reading the rules found two ways, and a test shows each.

**Cause.**

- A question that had spent a second behind others requested a far store's witnesses just before its deadline. Past the last moment a missing witness counts as withheld, however new the request. That was excused only if most of the fleet was late, or the store had been asked for 128.
- The direct path's room for overdue witnesses is shared by a sweep's queries. Large samples could use it all, and leave a count of three without the one witness that decides it.

**Fix.** A query that lacks at most 16 witnesses, and would be `suspect` without them, always gets to ask for them directly. While over 16 queries are open, it waits for them until its deadline. It is refused if they have still not had 1.4 s beyond their round trip, or 0.7 s more than their store's receipts took.

**Cost.** Up to 16 more direct requests for each query. Under load, a `suspect` answer with a dead match comes at the deadline.

**Test.** The last two in `crates/protocol/tests/fleet/witness_orders.rs`. Before, 52 of the second one's 200 questions were `suspect`.
