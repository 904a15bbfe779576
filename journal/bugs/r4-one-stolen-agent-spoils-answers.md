# One stolen agent makes small counts `suspect`, or holds every answer

**State:** open

**Found by** a model attacking with stolen agents.

**How it showed.** An agent that claims every match and never signs makes each count under ten `suspect`. It is listed in `withheld_hosts`, and adds one to the count. One that always answers 2.3 s late is waited for by every question that it could match. Revoking the host ends either.

**Cause.** The first sends the querier just what an infected host does whose witnesses are dropped on every path. The second sends just what a host does that is busy with malware. Any rule treats each pair alike.

**What was weighed.** None of these was built, since each makes the honest twin's answer worse.

| Rule | What it gives up |
|---|---|
| After a few sweeps, count such a host as failed or unheard. | Relays that own a match's paths get a `verified` 0, although the querier has heard it say yes. `count` would no longer be the matches that were heard. |
| Do that only if the host answers on the direct path. | Nothing, but the thief then ignores that path. |
| Let a `verified` answer lack one witness, whatever its size. | A querier could then invent the one match of a `verified` 1, and `verify` would accept it. It also needs a new version of evidence. |
| Have such a host send its witness inside its receipt. | Nothing, but the thief then poses as an agent of an earlier release. It could work once those are no longer supported. |
| Stop waiting for a host that is always late. | A slow match is left out of every answer, and [even once](10-late-host-never-counted.md) is a bug. |

**Test.** In `crates/protocol/tests/fleet/stolen_agents.rs`, `a_stolen_agent_that_never_signs_gets_the_same_answers_as_a_match_whose_witnesses_are_dropped` shows the first pair. `a_stolen_agent_that_never_signs_soon_stops_making_small_counts_suspect` and `an_agent_that_is_always_late_soon_stops_holding_answers` are expected to fail.
