# A question waits at a deposed leader that never hears of its successor

**State:** fixed

**How it showed.** The audit cut the leader from three queriers and asked at the fourth. That one knew of the new leader within a second, but replied after 3.9 s with an answer that was not saved.

**Cause.** The old leader could neither confirm its term nor learn that it was over, and went on telling the caller that its call was running.

**Fix.** A querier that learns of another leader in the first half of a forwarded question's time waits 0.4 s more, and then asks that one. An older question stays where it is, since there would be little time to ask again.

**Test.** `a_question_leaves_a_deposed_leader_that_reaches_only_the_querier_that_asked` in `crates/lab/tests/interface/forwarding.rs`.

**Cost.** After an election, a slow question that the old leader could have answered may be swept twice.

**Checked.** Somebody else took the fix out, and the test failed. Reading it found nothing more.
