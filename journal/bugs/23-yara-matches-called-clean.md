# 23. Files that match a YARA rule are called clean

**State:** fixed

**How it showed.** `$b in (filesize-1024..filesize)` missed a small file, `[-]` missed markers 5,000 bytes apart, and `pe.is_signed` was never true. A `fullword` string at the edge of a piece counted as a word. `$a and not $b` was clean where YARA 4.5.4 gave up on the `.*` in `$b`, and so matched.

**Cause.** `boreal` gives false for a negative bound, looks 4 KiB to either side of a literal, and verifies no signature as we build it. It takes the edge of a piece for the edge of a word. And versions of YARA disagree: 4.5.4 looks 1 KiB to either side and 4.2.3 looks 4 KiB, and they differ on `not $a at` an undefined offset.

**Fix.** Rules are rewritten before they run, with their includes: a range starts at 0, and a string with a long jump becomes a pattern that `boreal` runs over the whole file. That is slow, and at first took over a minute on one program, so it runs only on files that hold the string's longest run of plain bytes. `is_signed`, `verified`, and a long lazy gap in a `wide` or `fullword` pattern are refused. Pieces are cut between words.

A string that versions may find in different places is also looked for by itself, to see whether this file holds such a match. If so, the rules run again, with each test that the match could change going the way that favours the rule. If another rule then matches, the host is `undecided`. Tests that versions evaluate differently are treated alike. No more rules are refused.

Against YARA 4.2.3 and 4.5.4 together, on over 30,000 random pairs of rule and file that are made to provoke them, no file that either matched was called clean, and under 2% were undecided. Modules and the operator `matches` were hardly compared. Earlier rounds of that comparison found the undefined offsets, and that 4.2.3 takes a word to end where it stops looking.

**Test.** In `crates/tallyproof/tests/scanner.rs`: `a_range_may_start_before_the_file`, `a_long_jump_is_followed_as_far_as_the_rule_says`, `a_long_jump_leaves_no_doubt_about_a_large_file_that_lacks_part_of_the_string`, `a_rule_that_needs_a_programs_signature_verified_is_refused`, `the_edge_of_a_piece_is_not_the_edge_of_a_word`, `a_rule_that_forbids_a_string_matches_where_yara_gives_up_on_that_string`, and the two that begin `a_file_is_undecided_`.

**Cost.** One full scan after the upgrade, and a new state. Rules with an unbounded repeat may take a second pass over each file. In a file that holds its longest run of plain bytes, a string with a long jump is 6 to 70 times slower, or far more if its first bytes are common, and can leave a host `out_of_time`. With `[-]`, such a file above `max_file_bytes` may be `too_large`. One refused rule in a host's own files, or one undecided file, makes its `signatures` missing, and the agent's log names it.

**Checked.** The 719 files of a public rule set ran over 6,360 files from a real `/usr` and `/opt`, and none of those was undecided. Four faults were found and mended.
- A rule with some 40 such strings could not be compiled once rewritten, so any doubt at all made the host `undecided`. One of the public files has such a rule: `a_doubt_that_changes_no_verdict_leaves_a_file_clean_however_large_the_rule`.
- Short patterns with `\b` were looked for ten bytes at a time. That took 6 s on a library of 25 MB, of the 10 s that a file may take. Larger steps cut 91 s to 12 s over 469 MB. See `a_short_pattern_gets_through_a_large_file_as_fast_as_a_long_one` in `crates/indicators/src/scanner/unsteady.rs`.
- To YARA 4.2, `for none` always holds. Such files were clean.
- So were those where a rule forbids an earlier one that versions evaluate differently. Both have cases in `a_file_is_undecided_where_versions_of_yara_evaluate_a_test_differently`, and are now `undecided` whenever the rest of the rule holds.

A second check of those fixes missed nothing in 3,475 random pairs. Of 240 rules that were written against them, four were wrongly clean: the earlier rule stood in a loop like `for #a i in ...`, whose body is not rewritten. Such a loop is now in doubt as a whole, with more cases in the same test. Somebody else ran the 240 again, and none was missed.
