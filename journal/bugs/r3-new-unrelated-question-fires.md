# A quiet monitor fires on the matches of an unrelated question

**State:** fixed

**Found by** a model that tried to break [the fix](r3-053-rewording-forgets-matches.md) which brought it.

**How it showed.** Hosts matched a monitor below its threshold, and switched off. It was given another question, and counted them towards that one.

**Cause.** Every new text was taken for a rewording.

**Fix.** A monitor with no open alarm forgets its matches if the two questions share no fact and no list, or if each says no to the hosts that are made up to match the other. In any doubt they stay, as they do when only a list's name differs.

**Test.** `a_quiet_monitor_keeps_its_silent_matches_unless_it_is_given_an_unrelated_question` in `crates/monitors/src/histories.rs`.

**Cost.** A quiet monitor that is given an unrelated question by mistake, and then its old one, has forgotten its silent matches.
