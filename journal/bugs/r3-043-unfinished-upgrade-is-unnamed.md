# An unfinished upgrade is verified, and not named

**State:** fixed

**Found by** a model testing operators' tools.

**How it showed.** Two of 24 agents were of the last release, and only they matched. The answer was a `verified` 0 with no warning, and they were listed as away.

**Cause.** An old agent's check-in counted as one from outside its store, so that no relay would be blamed, and that made it away. Only a `suspect` answer was warned.

**Fix.** Such a host is cut off for as long as it checks in, and its relays are still not blamed. Every answer that lacks one warns.

**Test.** `a_verified_answer_says_that_it_lacks_an_agent_of_another_release` in `crates/membership/src/presence/outdated.rs`, and `an_agent_of_another_release_is_cut_off_only_while_it_checks_in` in `crates/presence/tests/states.rs`.

**Cost.** Answers are `suspect` until nearly all running agents are upgraded.
