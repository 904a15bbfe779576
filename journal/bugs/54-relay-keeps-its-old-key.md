# 54. Replacing a relay's key keeps the old key

**State:** fixed

**How it showed.** Enrolling under a new name on the relay's own machine reused `relay.key`, and was accepted both before and after the old name was removed.

**Cause.** Only the name was checked.

**Fix.** A key that any relay has or had is refused, when it is offered and again when the version is made. The refusal and the guide say to delete `relay.key`.

**Test.** `a_relays_key_is_never_enrolled_under_another_name` in `crates/tallyproof/tests/fleet/membership.rs`.

**Cost.** None.

**Checked.** Two names were enrolled at the same moment with one new key, and only one was taken. A removed relay was still refused after a restart of all the queriers.
