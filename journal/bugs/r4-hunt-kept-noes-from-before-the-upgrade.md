# A hunt kept old agents' no's across an upgrade

**State:** fixed

**Found by** a model trying the fix of [old agents' noes](r4-old-agents-say-no.md).

**How it showed.** A hunt with `--until-no` about a library was open while the fleet was upgraded. It closed with no match, while `ask` found the library in a tar archive on one host.

**Cause.** A no was judged only as it arrived, so those that 0.3.0 had saved stood.

**Fix.** Each batch says how old an agent its querier believed, and one of 0.3.0 believed any. The leader takes back every no that was held to less than the question now needs. So it holds for later releases, and for a querier that has yet to be upgraded. Going by each host's present release would have missed a host that was upgraded first.

**Test.** `a_no_stands_only_if_the_querier_that_saved_it_believed_no_older_agent_than_is_needed`.

**Cost.** Such a hunt asks those hosts again, and one that had been cleared is a match until it says no again. Four bytes a batch.
