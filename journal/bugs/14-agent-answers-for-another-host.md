# 14. A stolen agent answers for other hosts and stores

**State:** fixed

**How it showed.** `ask --host clean infected` printed "Yes, it matches", with the thief's own value, after another host's agent had changed the name in its credentials.

**Cause.** Every receipt that said "match" was counted, although the registry ruled it out. The sentence about one host said yes for any count above 0.

**Fix.** Such a match becomes a failure as its receipt is opened, so it reaches no count, sample, group or memory of matches. A warning names the agent, and the evidence lists it as failed. The sentence says yes only if that host is among the matches.

**Test.** `a_match_that_the_labels_rule_out_is_not_counted_and_its_agent_is_named` in `crates/protocol/tests/fleet/scopes.rs`, and `one_host_is_said_to_match_or_not_only_on_its_own_word` in `crates/api/src/explain/mod.rs`.

**Cost.** None.

**Checked.** The ways in which an honest host's labels or seat could differ from those in its question's scope were read through: moves, renames, reused seats and hosts that enrol meanwhile. None makes it an impostor. Both reproductions were run again: the thief was named, and no answer was wrong.
