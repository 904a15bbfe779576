# One old agent makes a grouped answer `incomplete`

**State:** open

**Found by** a model trying the fix of [old agents' noes](r4-old-agents-say-no.md), which causes it.

**How it showed.** With one agent of 0.3.0 among 24 matches, a question that is grouped by a fact that has changed since is `incomplete`, and says to ask again. Its groups and intervals are right. Above 512 matches it takes a twentieth.

**Cause.** That host goes into the group `too_old`, so its witness, which signed another value, is left out. Evidence allows a small count to lack none.

**Fix.** Not made. Evidence would have to keep the witness and list the host as overruled, in a version 6. Listing it as withheld would allow a tenth, but blames relays. The fix stays, since without it `--by` gives the same false no.

**Test.** `one_old_agent_leaves_a_grouped_answer_verified`, which is expected to fail.
