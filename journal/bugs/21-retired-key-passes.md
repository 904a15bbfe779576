# 21. `verify --fleet-key NEW` passes a retired key's forgery off as the new key's

**State:** fixed

**How it showed.** With a stolen, retired key, a thief signed a `verified` 0 under the ID of a later answer that had counted 2. `verify` accepted it, and printed the new key.

**Cause.** `verify` checked only that the fleet had used the given key, and printed that key and not the signer.

**Fix.** Evidence that was signed by a key older than `--fleet-key` is rejected. Otherwise `verify` names the key that signed, and says if it is retired. Dates play no part, since the thief chooses them.

**Test.** `verify_can_insist_on_a_key_from_after_a_theft` in `crates/tallyproof/tests/fleet/keys.rs`, which used to expect the opposite.

**Cost.** Honest evidence from before a rotation needs the key of its time, or an earlier one.

**Checked.** The reproduction passes. By reading, a thief cannot reorder the chain of keys, since each is endorsed by the one before and the newest signs the registry. The Python verifier takes only the first key, so it gives no defence against a stolen one, and claims none.
