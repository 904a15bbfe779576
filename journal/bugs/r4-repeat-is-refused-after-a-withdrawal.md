# A repeat got a final 400 in place of its saved answer

**State:** fixed

**Found by** a model testing the core.

**How it showed.** A querier that was a second behind refused a repeat under a key, since the question's list had been withdrawn meanwhile: 3 runs of 5.

**Cause.** It waited for the leader's word on the key only if its refusal was temporary.

**Fix.** It waits before any refusal but that of the caller's own rights.

**Test.** `a_repeat_gets_its_saved_answer_from_a_querier_that_is_behind_although_its_list_is_gone`. The bug is a race, so this can pass without the fix.

**Cost.** A faulty question with a key is refused one round trip later.
