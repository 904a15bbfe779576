# A restarted querier asks a hidden host at its old address

**State:** fixed

**Found by** a model testing counts.

**How it showed.** An agent got a new port while one querier was down. That querier came back and led, and for up to 25 s the hidden match was a `verified` 0 with no warning.

**Cause.** The address from its own disk beat the leader's, and passed for a working path.

**Fix.** The leader's address replaces any that has had no knock. An answer says that the path was down if an unheard host's address was not confirmed before the sweep.

**Test.** `the_leaders_address_for_a_host_replaces_one_that_was_only_saved` in `crates/protocol/tests/fleet/direct_faults.rs`.

**Cost.** After a querier restarts, a host that was already dead brings that warning until it is listed as away.
