# A proof that a restore brought back spoils all evidence

**State:** fixed

**Found by** a model testing restores.

**How it showed.** A relay was convicted since the backup, of forging the witness of a host that was new too. After the restore, `verify` rejected every answer.

**Cause.** This round made keepsakes bring the quarantine back. A proof names hosts by ID, and a restore can give later hosts other IDs.

**Fix.** A standing proof goes into evidence only once it has been seen to hold in the registry. Otherwise its relay stays in quarantine, and is named without proof.

**Test.** `a_proof_that_no_longer_holds_is_left_out_of_evidence_and_its_relay_is_still_named` in `crates/protocol/tests/fleet/watching.rs`.

**Cost.** Evidence lacks such a proof, so a verifier cannot check why that relay is named.
