# A torn keepsake undoes the rotation of a token

**State:** fixed.

**Found by.** A model testing the operator's tools.

**How it showed.** Two tokens were rotated at once. After a restore one had its old secret again.

**Cause.** The tables were scanned one after another, and the whole keepsake that followed had the same label.

**Fix.** `Ledger::snapshot` reads them from one view. A keepsake is dropped if the registry changed while it was made.

**Test.** `a_keepsake_has_all_of_a_change_or_none_of_it` in `crates/membership/src/restore/keepsake.rs`.

**Cost.** None.
