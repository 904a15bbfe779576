# Narrowing a monitor for a moment erased a failing match

**State:** fixed

**Found by** a model testing clients and connectors.

**How it shows.** The monitor was `ok` once it was put back, though that host had never been cured. Meanwhile `host show` listed a host under a monitor that ruled it out.

**Cause.** `false && failure` is a no, and any no ended a match.

**Fix.** A match that its labels rule out is set aside, whatever it says, and is not shown.

**Cost.** A host that a monitor no longer covers stays in its row until it is revoked or covered again.

**Test.** `a_no_that_comes_from_its_labels_cures_no_match`, in `crates/lab/tests/interface/rewording.rs`.
