# An outbreak that is cured step by step ends as a false `suspect`

**State:** partly fixed

**Found by** a model testing the core. `9816bd34` did not have this bug.

**How it showed.** Of 1,000 hosts, 15 were unplugged, and four of those were among 100 matches. The rest were cured ten at a time. Answers then stayed `suspect`, since four likely matches had "gone silent together".

**Cause.** Silent matches are excused in the share in which heard ones are cured. A later fix gave hosts that still match a finding of their own, and that share then left them out.

**Fix.** It counts them again.

**Test.** `an_outbreak_that_is_cured_step_by_step_ends_verified` in `crates/protocol/tests/fleet/remembering.rs`.

**Cost.** None.

**Still open.** If only two are cured between answers, each share rounds down to nobody, as it did in `9816bd34`. `so_does_one_that_is_cured_two_hosts_at_a_time` is expected to fail. Carrying the remainder over was not tried.
