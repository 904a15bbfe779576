# An agent that had been rolled back gave a certain no

**State:** fixed

**Found by** a model testing the rule for [older agents](../older-agents.md).

**How it showed.** A host had Log4j in a tar archive, and its agent went back from 0.3.1 to 0.3.0. Answers ruled it out as `certain` for 5 to 10 s. If the queriers had no majority at its first check-in, they still did 75 s after its start.

**Cause.** A run gets leave at once, but gave its release only at its first check-in. If that write failed, the next came a check-in period later.

**Fix.** A notice gives the release, and one that does not is from 0.3.0 or earlier. An older agent gets no leave while its row is missing or names a later release. The querier writes `unknown` there, which is older than any, and the check-in corrects that. Merely waiting for the check-in would have hung, since an agent that is told to wait makes none.

**Test.** `an_agent_that_was_rolled_back_gets_no_leave_while_it_passes_for_the_later_release`.

**Cost.** An older agent that is new or rolled back starts one or two retries later, of 2 s each. Until it checks in, its no fails for every fact that has ever changed, as does that of any host with no row.
