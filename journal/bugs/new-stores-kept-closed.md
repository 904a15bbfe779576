# Stores that are kept from saying that they have opened look closed

**State:** partly fixed

**How it showed.** A relay that floods uplinks from before opening time kept up to 88% of a fleet switched off, and the answers were `verified`. That breaks promise 4. The threat model has long had the attack.

**Cause.** A host's notice stands until the host is heard or calls a querier, or its lease ends. The flood stops both.

**Fix.** A notice lapses when its store should be open: see [opening hours](../opening-hours.md). We had held that no fix was possible, since a store that stays closed sends nothing either. But the queriers have a clock.

**Test.** `stores_that_are_kept_from_saying_that_they_have_opened_are_flagged` in `crates/protocol/tests/fleet/hiding.rs`, and `opening.rs` in `crates/presence/tests/` and `crates/tallyproof/tests/fleet/`.

**Cost.** A holiday that nobody set makes answers suspect.

**Still open.** See [the later fix](r3-k30-most-of-the-fleet-is-kept-closed.md).
