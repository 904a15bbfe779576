# Stores that are kept from saying that they have opened look closed

**State:** open

**How it showed.** A relay that floods uplinks from before opening time kept up to 88% of a fleet switched off, and the answers were `verified`. That breaks promise 4. The threat model has long had the attack.

**Cause.** A host's notice stands until the host is heard or calls a querier, or its lease ends. The flood stops both.

**Fix.** None for the status. Since [bug 9](09-interval-rules-out-unheard-hosts.md) the interval allows for every such host, and they are listed as switched off.

**Why no fix is possible.** A store that stays closed sends nothing either. To flag the one, the queriers must flag the other, and so every answer at night. A shorter `off_lease_s` or a lower ceiling on absent hosts makes that trade.

**Test.** Expected to fail: `stores_that_are_kept_from_saying_that_they_have_opened_are_flagged` in `crates/protocol/tests/fleet/hiding.rs`.

**Cost.** None.

**Still open.** A relay that floods stores' uplinks from before they open keeps their hosts listed as switched off, for up to four days, and answers are `verified` without them. The interval holds them. No fix is possible, since a store that stays closed sends nothing either.
