# Asking for gaps failed on every healthy host

**State:** fixed

**Found by** a model comparing the documents.

**How it shows.** `"seen.connections" in fact_gaps`, which they advise, gave a healthy fleet an `incomplete` answer.

**Cause.** The fact was missing where it would be empty.

**Fix.** A question then finds it empty.

**Cost.** Nothing.

**Test.** `a_host_with_no_gaps_denies_having_one`, in `crates/question/tests/false_answers.rs`.
