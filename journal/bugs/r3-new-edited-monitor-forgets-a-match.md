# An edited monitor forgets a match that it still asks for

**State:** fixed

**Found by** a model testing monitors. It is a hole in the rule for unrelated questions.

**How it showed.** With a threshold of 1, a host matched `Skimmer` and was switched off. The monitor's `s in ["Jan", "Feb", "Skimmer"]` was edited to `["Mar", "Apr", "Skimmer"]`. A second host matched, and it did not fire.

**Cause.** Two questions were unrelated if each said no to the hosts that were made up to match the other. Only two were made for each, so other alternatives went unseen.

**Fix.** One host is made for every way to choose among the alternatives. If there are over 256, or one's host does not match, or a pattern has alternatives, the matches stay. At first any pattern kept them, and another tester got a false `firing` from that.

**Test.** `a_quiet_monitor_keeps_its_silent_matches_unless_it_is_given_an_unrelated_question` in `crates/monitors/src/histories.rs`.

**Cost.** In those cases silent matches count towards a new question about the same fact. Made-up hosts are still no proof: two ranges, or two parts of a text, that overlap only away from those hosts pass for other values.
