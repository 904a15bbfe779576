# A no to a replaced list counted, if a querier of 0.3.0 saved it

**State:** fixed

**Found by** a model trying hunts in a fleet with queriers of two releases.

**How it showed.** A hunt with `--until-no` had followed its list to version 2. A querier of 0.3.0 then took a returning host's no. Once all were upgraded again, the hunt showed that no under version 2, while `ask` found the host. `verify` rejected the hunt's rows, for a match that the same querier had saved.

**Cause.** 0.3.0 skips the revision in a batch's tail, and goes on asking the first terms. Later queriers read its batches as answers to the present terms.

**Fix.** A batch with no tail is from 0.3.0. After a revision its no's count for nothing, and its matches' proofs name the first terms.

**Test.** `a_querier_that_knows_of_no_revision_saves_answers_to_the_first_terms_and_its_noes_do_not_count`.

**Cost.** Those hosts are asked again.

**What is left.** A querier of 0.3.0 still shows the hunt by its first lists, and may close it by them if it leads.
