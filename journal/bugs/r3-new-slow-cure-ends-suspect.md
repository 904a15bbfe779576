# An outbreak that is cured step by step ends as a false `suspect`

**State:** fixed

**Found by** a model testing the core. `9816bd34` did not have this bug.

**How it showed.** Of 1,000 hosts, 15 were unplugged, and four of those were among 100 matches. The rest were cured ten at a time. Answers then stayed `suspect`, since four likely matches had "gone silent together".

**Cause.** Silent matches are excused in the share in which heard ones are cured. A later fix gave hosts that still match a finding of their own, and that share then left them out.

**Fix.** It counts them again.

**Test.** `an_outbreak_that_is_cured_step_by_step_ends_verified` in `crates/protocol/tests/fleet/remembering.rs`.

**Cost.** None.

**In smaller steps.** A model testing counts then cured two hosts between answers. Each share rounded down to nobody, as it did in `9816bd34`. The part of a host that is left over is now saved with the question, with the cures that earned it. `so_does_one_that_is_cured_one_or_two_hosts_at_a_time` shows it.

**What that costs.** A few bytes in each saved question. And a slow cure no longer exposes silent matches that chance explains, just as a quick one never did: hiding them gives the same bytes as their crash. With 100 matches and 11 other hosts of 1,000 down, seven that are hidden one by one can pass, and ten are flagged. With no other host down, three pass and five are flagged. The interval holds them, and answers list them. So that relays cannot split the hidden between the excused and the others, the two are now also judged together (`relays_cannot_have_hidden_matches_excused_one_by_one_during_a_slow_cure`).
