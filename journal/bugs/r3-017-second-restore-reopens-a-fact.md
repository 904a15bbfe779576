# A second restore reopens a sensitive fact

**State:** fixed.

**Found by.** A model testing the operator's tools.

**How it showed.** Monday's backup was restored, and then Tuesday's. A fact that was closed after both could be searched.

**Cause.** Revisions of two histories were compared.

**Fix.** A keepsake lists its history's terms by their random IDs, and those that it got back from others. So each side can tell which of the other's changes it knows. A row stands only if the keepsake does not know of it. Deletions now come back too.

**Test.** `after_an_older_backup_and_then_a_newer_a_fact_that_was_closed_last_is_closed` in `crates/tallyproof/tests/fleet/regaining.rs`.

**Cost.** A keepsake lists up to 4,096 terms.
