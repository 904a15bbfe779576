# `--made end` spared a token that the thief had rotated under 0.2.1

- **Found by:** a model testing the operator's tools.
- **How it showed:** the command said "revoked ann", and the secret that she had got by rotating another admin's token still worked.
- **Cause:** it went by `rotated_by`, which 0.2.1 did not record.
- **Fix:** for such a secret, the rotator is read from the audit log (`access/src/rotators.rs`). It stays unknown if a restore has lost that entry.
- **Test:** `a_secret_that_does_not_name_its_rotator_gets_the_one_that_was_logged_with_it`.
- **Cost:** in a fleet that has such a secret, revoking a token reads the audit log.
