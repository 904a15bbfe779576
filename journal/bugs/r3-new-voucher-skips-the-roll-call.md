# A revoked token's voucher enrols a host after a rollback

**State:** fixed.

**Found by** a model reading the fix of [unvouched rollbacks](r3-new-nobody-vouched-for-a-rollback.md), as a lead. Another showed it on real processes.

**How it showed.** A ledger had once been restored. An enrolment token was revoked, and then every disk was rolled back while the keepers were down. The token itself got 503, but a voucher that was made with it was accepted.

**Cause.** The route that takes forgotten hosts back carries a certificate in place of a token, so it never asked whether a keeper had vouched for the disks.

**Fix.** It lets in no key that the registry lacks until one has, by a voucher or by a certificate, since that key or the one that signed for it may have been revoked too. It already did the same while a restore is unfinished. A later certificate still reveals the rollback first.

**Test.** `nor_does_its_voucher_enrol_a_host` in `crates/tallyproof/tests/fleet/roll_call.rs`.

**Cost.** After every querier has restarted, a forgotten host waits for a keeper's call, as tokens do. Answers allow for any number of hosts meanwhile.
