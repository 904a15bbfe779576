# A list spells out a sensitive fact

**State:** fixed

**Found by** a model following up a design review.

**How it showed.** An analyst published halves of the list that an older monitor read, and learned a marked value.

**Cause.** Publishing did not check the right that `monitor set` checks. Nor did it look at named questions.

**Fix.** Changing a list takes the rights to reword each monitor and named question that reads it. Naming a question takes the right to its facts.

**Test.** `changing_a_list_takes_the_right_to_change_each_question_that_reads_it` in `crates/lab/tests/interface/rewording.rs`.

**Cost.** A feed's token needs the right to sensitive facts while a question compares one with its list.
