# A restore to the middle of a rotation silences the fleet

**State:** fixed

**Found by** a model testing the operator's tools.

**How it showed.** The backup was from while new keys were handed out, and the ledger was lost just after that rotation. The restore finished, but no host was heard until its agent was restarted.

**Cause.** An agent retires the old key by itself. The restored queriers handed it both keys again, which it took for no change.

**Fix.** An agent takes a retired key back if the queriers give it with a version that it has had no sweep of, or when it has just failed to open one.

**Test.** `agents_take_a_retired_key_back_from_queriers_that_were_restored_to_the_middle_of_its_rotation` in `crates/protocol/tests/fleet/rotation.rs`.

**Cost.** None.
