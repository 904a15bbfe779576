# A late record is `complete` although a move took every route to its late match

**State:** fixed

**Found by** a model testing the core.

**How it showed.** With the path with no relay blocked, a match was 8 s late, and its store was moved just after the answer. The signed record was `complete`, and had no match.

**Cause.** The old relays drop the receipts of a store that they no longer serve, but still answer pings. Only the pings were looked at.

**Fix.** A route counts only if its last relay still serves the store when the record closes, and the host still has its ID.

**Test.** `nor_is_it_if_the_host_or_its_store_has_been_moved` in `crates/protocol/tests/fleet/late_records.rs`.

**Cost.** Records that lack such a host are not complete, for the few seconds around its move.

**Limits.** The querier goes by the registry that questions use, which is a few seconds behind the relays'. So a move in a record's last seconds is missed.

**Since then,** [a later rule](../whose-word-excuses-silence.md) has narrowed what was left, and replaced those tests.
