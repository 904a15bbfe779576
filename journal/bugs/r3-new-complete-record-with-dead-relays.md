# A late record is complete although its store's relays died

**State:** fixed

**Found by** a model testing counts.

**How it showed.** A match was 7 s late, with the path with no relay blocked. Its store's relays were killed just after the answer. The signed record was `complete`, and lacked it.

**Cause.** [The rule](r3-040-cut-off-querier-signs-a-complete-record.md) looked only at each route's top relay.

**Fix.** While a record is open, the querier pings the lower relays that it has not lately heard, and a route counts only if its own was never silent for about 4 s. At first it looked only at the record's last 3 s, and another model showed the same fault with relays that came back. A shorter silence is not noticed.

**Test.** `a_record_is_complete_only_if_one_of_the_stores_own_relays_has_lasted` in `crates/protocol/tests/fleet/late_records.rs`.

**Cost.** While questions keep coming, each lower relay is pinged every 2 s, and not every 10.
