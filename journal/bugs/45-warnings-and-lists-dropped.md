# 45. Later warnings are dropped, two lists are cut short, and a misspelt store has no warning

**State:** fixed

**How it showed.** It was found by reading, and then reproduced, but for the list of 100. `watch` printed only its first answer's warnings. `host expire` stopped at 10,000 hosts and `monitor show` at 100, with no word of more. `store in ["s0", "s01"]` left a store out, with no warning.

**Cause.** Each simply lacked the code. Names were doubted only if no host at all was in scope.

**Fix.** `watch` prints each warning that the answer before did not have. Both lists say how many are left out. Each text that a question compares with `host`, `store` or `region` is looked up in the registry.

**Test.** `watch_prints_a_warning_that_comes_after_its_first_answer` and `one_misspelt_label_among_others_has_a_warning` in `crates/tallyproof/tests/fleet/asking.rs`, `matches_that_go_silent_in_turn_fire_a_monitor_and_reach_its_next_webhook` in `crates/lab/tests/interface/monitors.rs`, and `an_expiry_that_was_cut_short_says_how_many_hosts_are_left` in `crates/tallyproof/src/members.rs`.

**Cost.** A question that names a label costs up to one pass over the registry, beside its sweep. New fields: `more` and `unconfirmed_count`.

**Checked.** The tests pass, and a misspelt store is warned of beside other warnings. Nothing was found.
