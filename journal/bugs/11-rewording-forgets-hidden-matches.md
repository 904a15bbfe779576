# 11. A rewording, or other questions, turns `suspect` into `verified`

**State:** partly fixed

**How it showed.** With two of eight known matches hidden, the question was `suspect`, and the same in other words was a `verified` 6. After 1,024 other questions, even the same words were `verified`.

**Cause.** Another wording's matches were tested against a threshold that was divided by the number of remembered questions. And only 1,024 questions were remembered.

**Fix.** A question that is like the old one gets the old one's own threshold. It is like it if most of the old matches that were heard match it. It also is if it reads the same facts, and either has the same constants, or the old question has been asked again and heard none. Questions beyond the last 1,024 keep their matches, in 16 MiB, and count only against questions that are like them or read their facts. Matches now expire by the time that most queriers' clocks agree on, since one clock that jumped a day ahead also wiped them.

**Test.** `rewording.rs` in `crates/protocol/tests/fleet/`. `an_outbreak_outlasts_any_number_of_rarer_questions` in `crates/protocol/src/querier/blame/older_matches.rs` and `with_every_match_hidden_a_question_is_known_even_by_other_constants` in `rewording.rs` show what is left.

**Cost.** Up to about 16 MiB more in each querier and in the ledger, and the time to look through it for each answer.

**Checked.** The rewording with other constants was confirmed, and given its test. The querier never sees facts, so it cannot tell `n / 2 == 2500` from an unrelated question about `n`. Doubting them all would make any two crashes among thousands of remembered questions spoil every answer about that fact.

**Still open.** No finite memory holds every question: about 90,000 other questions in a day, each with fewer matches and with different ones, make the queriers forget an outbreak. And if its only two or three matches are all hidden, a wording with other constants passes for another question until the first wording is asked again. The answer is then `verified`, but its interval holds the hidden hosts.
