# `host show` misses late matches

**State:** fixed

**Found by** a model testing the clients.

**How it showed.** A host that had matched late was said to match nothing.

**Cause.** It read no late records, and took other periods for the same question.

**Fix.** It reads them, marks such a match `late`, and tells periods apart.

**Test.** `late_verdicts_are_signed_and_saved_beside_an_answer_that_does_not_change` in `crates/lab/tests/interface/late.rs`.

**Cost.** One more row is read for each answer.
