# A new store is taken for a misspelt one

**State:** fixed

**Found by** a model testing counts.

**How it showed.** For 3 s after a store's first hosts enrolled, a question about it warned that no enrolled host could match. The interval held them.

**Cause.** The warning goes by the registry that the sweep used, which comes into force some seconds after an enrolment.

**Fix.** The querier leaves it out if a host of a later registry could match by its labels.

**Test.** `a_new_store_is_not_taken_for_a_misspelt_one` in `crates/tallyproof/tests/fleet/population.rs`.

**Cost.** None.

**Limits.** The evidence does not tell such a host from a machine that was turned away. So `verify` still prints the warning, and a monitor that is checked in those seconds still gives it as its reason.
