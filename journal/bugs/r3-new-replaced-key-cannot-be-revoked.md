# A replaced machine's key cannot be revoked

**State:** fixed

**Found by** a model testing changes to hosts.

**How it showed.** A spare had taken a lost till's name. `host revoke OLD_KEY` said "revoked" and did nothing, so the old machine could still report itself as the spare's clone.

**Cause.** Any ended entry passed for a revoked one.

**Fix.** Such a key is barred, as an expired one is, and a barred key gets no reply but 401. A clone that it has already reported stays listed until it is dismissed.

**Test.** `a_machine_that_was_replaced_can_still_be_revoked` in `crates/tallyproof/tests/fleet/revocation.rs`.
