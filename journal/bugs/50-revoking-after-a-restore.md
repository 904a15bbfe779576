# 50. After a restore, a revoked host cannot be revoked again

**State:** fixed

**How it showed.** `host revoke` and `relay remove` said that there had never been such a node. It later showed its certificate, and was taken back.

**Cause.** A revocation could only end an entry of the registry, and the restored registry had none.

**Fix.** In a ledger that has been restored, revoking a name or a key that has no live entry bars it. A certificate with a barred name is refused, and its key is then barred too. A token can still enrol the name with a new key. Barring every name that is revoked would have shut out rebuilt hosts, so a name that the backup knows is barred only by a second revocation.

**Test.** `nodes_that_a_restore_forgot_can_be_revoked_again_and_stay_out` in `crates/tallyproof/tests/fleet/restore.rs`.

**Cost.** A new table, `bars`. After a restore, a misspelt name gets a note and no error. A host that was renamed since the backup must be revoked under each name, or by its key.

**Checked.** Forgotten hosts were revoked by name and by key, and the ledger was then restarted, backed up and restored again. Both stayed out, also when they offered their keys under new names with a token. A third host came back, and a new key could take a barred name.
