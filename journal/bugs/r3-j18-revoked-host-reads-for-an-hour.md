# A host that is revoked just after a rotation reads questions for an hour

**State:** partly fixed

**Found by** a model reading the documents.

**How it showed.** One host of an incident was revoked, and the keys were rotated. The next was revoked minutes later, and its rotation was an hour away.

**Cause.** Rotations were always an hour apart, to bound their number.

**Fix.** That spacing applies only once there have been four within a day. Steady revocations still get one an hour.

**Test.** `steady_revocations_get_four_rotations_at_once_and_then_one_an_hour` in `crates/membership/src/rotation_due.rs`, and the end of `revoked_hosts_stop_reading_by_themselves_and_no_answer_or_sleeping_host_is_lost` in `crates/tallyproof/tests/fleet/revocation.rs`.

**Cost.** Up to three more rotations in a day, each with a request from every host.

**What is left.** A fifth waits for up to an hour, since every rotation stays in the registry for good. `a_host_that_is_revoked_after_four_rotations_soon_stops_reading_too` is expected to fail. Hosts that do not fetch the keys still hold a switch up, as is promised, since forcing it would leave them unheard.

**Since then,** [the limit is 24](r4-fifth-revocation-waits.md), and that test passes.
