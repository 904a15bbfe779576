# A restarted querier asks a hidden host at its old address

**State:** fixed

**Found by** a model testing counts.

**How it showed.** An agent got a new port while one querier was down. That querier came back and led, and for up to 25 s the hidden match was a `verified` 0 with no warning.

**Cause.** The address from its own disk beat the leader's, and passed for a working path.

**Fix.** Where the leader has another address, the host is asked at both. Taking only the leader's was tried first, and a tester showed that it loses hosts whose NAT has a port for each querier. An answer says that the path was down if an unheard host's address was not confirmed before the sweep.

**Test.** `a_restarted_querier_reaches_a_hidden_host_if_its_own_address_or_the_leaders_is_right` in `crates/protocol/tests/fleet/direct_faults.rs`.

**Cost.** After a querier restarted, a host that was already dead brought that warning until it was listed as away. That was [mended later](r4-every-answer-doubted-the-direct-path.md).
