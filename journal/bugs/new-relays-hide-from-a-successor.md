# Relays can learn a match from one sweeper, and hide it from the successor

**State:** fixed

**How it showed.** [A takeover](../../docs/takeover.md#resuming-a-sweep) relies on the successor having a host's receipt before relays see that host singled out. Two attacks on fleets in memory broke that. Both need the sweeper to be lost in mid-sweep, and relays that own every path to the hosts, with the path with no relay blocked.

| Attack | Answer | Cause | Fix |
|---|---|---|---|
| Relays hide the hosts that they were told to ask for a group's text | A `verified` 0 of 1 | Only orders for witnesses waited for the copy. | Orders for texts wait too. |
| One top relay sends 6,000 useless replies as the sweep starts. Relays then hide the hosts that testify. | A `verified` 0 of 3 | All top relays shared one limit on the replies that are copied. A receipt beyond it was not copied, and held no witness back. | Each top relay has a share of its own. |

**What held.** With the path with no relay open, no plan drawn at random hid a match from a first or second successor, changed a group, or got an honest relay named.

**Test.** `crates/protocol/tests/fleet/takeover/attacks.rs`.
