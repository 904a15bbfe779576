# A packager's suffix was compared though the question lacked it

**State:** fixed

**Found by** a model testing clients and connectors.

**How it shows.** Docker's `20.10.24~3` was older than its release, and `5.2.15-2+b2`, `2.58+22.04.1` and `130.0+linuxmint1` were newer.

**Cause.** Those suffixes were not known.

**Fix.** They are. A final full stop is still part of a version, as it is to dpkg and rpm.

**Cost.** Nothing.

**Test.** `what_a_packager_adds_is_not_compared_unless_the_question_has_it`, in `crates/question/tests/false_answers.rs`.
