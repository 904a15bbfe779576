# One old agent made a grouped answer `incomplete`

**State:** fixed

**Found by** a model trying the fix of [old agents' noes](r4-old-agents-say-no.md), which caused it.

**How it showed.** With one agent of 0.3.0 among 24 matches, a question that was grouped by a fact that has changed since was `incomplete`, and said to ask again. Above 512 matches it took a twentieth.

**Cause.** That host goes into the group `too_old`, so its witness, which signed another value, was left out. Evidence allows a small count to lack none.

**Fix.** The witness stays. In [version 6 of evidence](../evidence-6.md), one in that group may have signed any value.

**Test.** `one_old_agent_leaves_a_grouped_answer_verified`, and `version_6_verifies_only_by_its_own_rules` on evidence from a real agent of 0.3.0.

**Cost.** Verifiers of 0.3.0 refuse such an answer.
