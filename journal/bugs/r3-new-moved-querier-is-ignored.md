# Agents ignore a querier that has moved

**State:** fixed

**Found by** a model testing counts.

**How it showed.** For up to a check-in period after `querier move`, that querier had no path that avoids the relays, so they could hide a match from it. The answer warned, and its interval held the host.

**Cause.** Agents learned the queriers' addresses only at a check-in, and did not save a change.

**Fix.** They save any change of their store's config. And each knock ends in a hash of the addresses that the agent has. A querier that has others replies with them, and the agent takes them unless its own are from a later version of the registry.

**Test.** `hosts_follow_a_querier_that_has_moved_after_their_next_knock_at_another` in `crates/protocol/tests/fleet/direct_faults.rs`, and `an_agent_saves_a_queriers_new_address` in `crates/tallyproof/tests/fleet/moved_queriers.rs`.

**Cost.** Two bytes in each knock, and a new message. Earlier releases ignore both.

**Limits.** The path is still down until a host's next knock, which is 25 s in a store of up to 512 seats. If every querier moves at once, agents learn that only at a check-in.
