# A host that is revoked after four rotations reads questions for an hour

**State:** partly fixed

**Found by** a model checking [the first fix](r3-j18-revoked-host-reads-for-an-hour.md).

**How it showed.** In an incident, hosts were revoked in five batches within a day. The fifth batch's rotation was up to an hour away.

**Cause.** The limit on rotations allowed 24 a day, but only four of them in quick succession.

**Fix.** All 24 may come as fast as revocations need them. Steady revocations still get one an hour after that, and 743 in 30 days where they got 723.

**Not built.** With no limit, a fleet of 400,000 that revokes its hosts as they wear out, about 270 a day, would rotate all day long. Each rotation costs a request from every host, and stays in every relay's view and in every extract of the registry, since a verifier follows the chain from the first key. Compacting that chain needs a new format of the registry, and would not spare the requests.

**Test.** `a_host_that_is_revoked_after_four_rotations_soon_stops_reading_too` in `crates/membership/src/rotation_due.rs`. The two tests beside it pinned the number four, and now pin 24.

**On real programs,** a revocation after four rotations had its own due in an hour. It is now due at once, and was over in 76 s.

**Still open.** After 24 rotations within a day, the next waits for up to an hour, unless an admin starts it. `a_host_that_is_revoked_after_24_rotations_in_a_day_soon_stops_reading_too` is expected to fail.
