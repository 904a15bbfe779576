# 70. Questions about one store are `verified` while over a fifth of the fleet is hidden

**State:** fixed

**How it showed.** With 38% of the fleet hidden, none of 20 answers about another store was `suspect`. `check` reported promise 4 as broken on seeds 91005 and 91006.

**Cause.** A question waited only for the stores in its scope. The rest were `not_asked`, which no rule of silence counts.

**Fix.** A question stops waiting for stores outside its scope only once no more than a fifth of the fleet is unheard or away. Until then it waits as a question about the whole fleet does, and excuses nobody. That needs no earlier sweep, so the first answer after the hiding begins is `suspect` too.

**Test.** `a_question_about_one_store_is_suspect_from_the_first_while_over_a_fifth_is_hidden` in `crates/protocol/tests/fleet/narrow_questions.rs`.

**Cost.** A question about one store waits for four fifths of the fleet.

**Checked.** `check --agents 400 --faults 120` keeps all six promises on both seeds, with 25 of 25 and 57 of 57 answers flagged under promise 4.
