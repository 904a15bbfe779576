# A new certificate authority stops every keepsake

**State:** fixed.

**Found by.** A model testing the operator's tools.

**How it showed.** After the authority was replaced, keepers silently took no keepsakes until they restarted.

**Cause.** A keeper made its client once, and so read `ca.pem` once.

**Fix.** It makes a new one after each failure, and each minute.

**Test.** `the_certificate_authority_is_replaced` in `crates/tallyproof/tests/fleet/key_procedures.rs`.

**Cost.** A handshake a minute, from each keeper to each querier.
