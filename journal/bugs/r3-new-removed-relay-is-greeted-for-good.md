# Hosts send to a removed relay's address for good

**State:** fixed

**Found by** a model testing the fixes to counts. `9816bd34` did not have this bug.

**How it showed.** A store was moved and its old relays were removed. After the upgrade its hosts began to send to those addresses again, and nothing ended that.

**Cause.** A host [greets at its former relays](r3-new-copy-from-before-a-move.md), which include those that it enrolled with. It was never told what had become of them.

**Fix.** A check-in names them, and the reply says which have been removed. The agent saves that with its identity, and greets only at the others.

**Test.** `a_host_stops_greeting_at_a_former_relay_once_that_is_removed` in `crates/tallyproof/tests/fleet/moved_clones.rs`.

**Cost.** Up to 24 numbers in a moved host's check-in. It sends there until its next check-in, which is within 10 s of its start. A copy that knows only removed relays and reaches no querier is not met, even if those still run.
