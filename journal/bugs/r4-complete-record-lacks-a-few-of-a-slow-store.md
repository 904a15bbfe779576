# A complete late record lacks a few hosts that were never asked

**State:** fixed

**Found by** a model reading [the earlier fix](r3-new-complete-record-lacks-a-slow-store.md).

**How it showed.** Most hosts of a slow store came late, the rest never did, and the record was `complete`.

**Cause.** Relays spare a store that is far behind, and do not say whom they asked. The record allowed for that only if most of a part never came.

**Fix.** A record that lacks a host which should be running is not complete if that host's store was behind: more than four hosts of one of its parts came late, or one did and the answer had lacked most.

**Test.** `nor_is_one_that_lacks_a_few_hosts_of_a_slow_store` in `crates/protocol/tests/fleet/late_records.rs`.

**Cost.** One dead host in a slow store now makes the record incomplete. The hosts that were not asked are still in no record.
