# A narrowed monitor never recovers

**State:** fixed

**Found by** a model testing the clients.

**How it showed.** Matches in a slow store stayed unconfirmed after the question excluded that store.

**Cause.** No sweep waits for hosts out of scope, and that was taken for silence.

**Fix.** A known match is not counted while its labels rule it out, by the code that clearing uses. It is still remembered, since a tester found that a slip in a label otherwise erased it.

**Test.** `a_silent_match_outlasts_a_rewording_unless_that_rules_it_out` in `crates/lab/tests/interface/rewording.rs`.

**Cost.** None.
