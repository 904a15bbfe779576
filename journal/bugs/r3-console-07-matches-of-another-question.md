# Matches of another question are said to have "matched before"

**State:** partly fixed

**Found by** a model using the console in Chromium.

**How it showed.** Twelve hosts matched one question and went offline, and an unrelated answer claimed them.

**Cause.** An answer lists on purpose the hosts that matched any question and then fell silent together, and does not say which.

**Fix.** The words are now "matched this or another question". Naming that question needs a field in the evidence, and the signed reason still says "probably match".

**Test.** The cases in `crates/api/src/explain/cases.json`. `silent_matches_of_another_question_are_not_said_to_probably_match` in `crates/protocol/tests/fleet/rewording.rs` is expected to fail.

**Cost.** None.
