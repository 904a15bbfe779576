# `ask` takes a cut-off querier's old refusal

**State:** fixed.

**Found by** a model testing the clients.

**How it showed.** A fact was made searchable while one querier was cut off. That querier still refused the question, and `ask` tried no other.

**Cause.** A querier that could not catch up gave a 403 by its old copy, and clients take a 403 as final.

**Fix.** Any 403 to a question becomes a 503, with the same reason, if the querier failed to catch up while serving it.

**Test.** `a_querier_that_may_have_missed_that_a_fact_is_searchable_sends_its_asker_to_another` in `crates/tallyproof/tests/fleet/out_of_touch.rs`.

**Cost.** With no majority, such a question takes its five seconds to be refused.
