# A full stop after a version gave a no

**State:** fixed

**Found by** a model testing questions.

**How it showed.** A host with 5.6.1 said no to `== "5.6.1."`, as copied from the end of a sentence, and yes to `< "5.6.1."`.

**Cause.** dpkg allows a final dot, and sorts it after the same version without one. A first fix was undone, since the comparison with the real dpkg has such literals.

**Fix.** The dot is dropped, unless the installed version ends in one too. A version that breaks off at `-` or `:` fails.

**Test.** `a_sentences_full_stop_is_no_part_of_a_version`, in `crates/question/tests/false_answers.rs`. The comparisons with dpkg and rpm in `version_order.rs` keep all their pairs, and give the manager the literal without that dot.

**Cost.** A release whose name really ends in a dot cannot be told from the one without, on hosts that have the latter. `string(...)` still tells them apart.
