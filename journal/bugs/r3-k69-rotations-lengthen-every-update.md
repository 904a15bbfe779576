# Each rotation lengthens every update of a relay's view

**State:** fixed.

**Found by.** It was a known issue.

**How it showed.** Each added 110 bytes for good.

**Cause.** Every delta had the whole chain of keys.

**Fix.** A delta leaves out the rotations that were finished in the relay's view, if the relay asks for that.

**Test.** `a_delta_does_not_grow_with_the_rotations_before_it` in `crates/registry/src/delta.rs`.

**Cost.** A parameter of `/v1/chart`. A relay of an earlier release still gets the whole chain.
