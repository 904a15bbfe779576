# Matches of another question are said to have "matched before"

**State:** fixed

**Found by** a model using the console in Chromium.

**How it showed.** Twelve hosts matched one question and went offline, and an unrelated answer claimed them.

**Cause.** An answer lists on purpose the hosts that matched any question and then fell silent together, and does not say which.

**Fix.** The words are now "matched this or another question". The reason says "may match" in place of "probably match" unless the evidence has all those hosts as hidden matches of this very question.

**Test.** The cases in `crates/api/src/explain/cases.json`, and `silent_matches_of_another_question_are_not_said_to_probably_match` in `crates/protocol/tests/fleet/rewording.rs`.

**Cost.** None.
