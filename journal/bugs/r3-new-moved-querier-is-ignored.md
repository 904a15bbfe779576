# Agents ignore a querier that has moved

**State:** partly fixed

**Found by** a model testing counts.

**How it showed.** For up to a check-in period after `querier move`, that querier has no path that avoids the relays, so they can hide a match from it. The answer warns, and its interval holds the host.

**Cause.** Agents learn the queriers' addresses only at a check-in, and did not save a change.

**Fix.** They save any change of their store's config. The wait is left. A sweep could tell hosts to check in, but a hidden host gets none, and 400,000 check-ins take minutes anyway. A querier's reply to a knock could say so, which needs a new version of the datagrams.

**Test.** `an_agent_saves_a_queriers_new_address` in `crates/tallyproof/tests/fleet/moved_queriers.rs`. The wait has none, since a check-in comes at a random moment.
