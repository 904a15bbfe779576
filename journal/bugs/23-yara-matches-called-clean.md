# 23. Files that match a YARA rule are called clean

**State:** partly fixed

**How it showed.** `$b in (filesize-1024..filesize)` missed a small file, `[-]` missed markers 5,000 bytes apart, and `pe.is_signed` was never true. A `fullword` string at the edge of a piece counted as a word.

**Cause.** `boreal` gives false for a negative bound, looks 4 KiB to either side of a literal, and verifies no signature as we build it. It takes the edge of a piece for the edge of a word.

**Fix.** Rules are rewritten before they run, with their includes: a range starts at 0, and a string with a long jump becomes a pattern that `boreal` runs over the whole file. `is_signed`, `verified`, and a long lazy gap in a `wide` or `fullword` pattern are refused. Pieces are cut between words. Stamps of cleared files hold the scanner's version, so all files are read again.

Against YARA 4.5.4, on random rules and files, 12 of 23,903 matches were not ours. In each we had found a string that YARA misses, since it gives up on a repeat like `.*` after 1 KiB, and the rule forbade that string or used its offset.

**Test.** `a_range_may_start_before_the_file`, `a_long_jump_is_followed_as_far_as_the_rule_says`, `a_rule_that_needs_a_programs_signature_verified_is_refused` and `the_edge_of_a_piece_is_not_the_edge_of_a_word` in `crates/tallyproof/tests/scanner.rs`.

**Cost.** One full scan after the upgrade. In a file that holds its longest run of plain bytes, a string with a long jump is 6 to 70 times slower, or far more if its first bytes are common, and can leave a host `out_of_time`. With `[-]`, such a file above `max_file_bytes` may be `too_large`. One refused rule in a host's own files makes its `signatures` missing, and the agent's log names it.

**Checked.** Another 24,700 random pairs and 63 rules written by hand found no other kind of miss. But ordinary hosts had stopped answering: `{ 00 00 [0-10000] ... }` took over a minute on one program of 7 MB, and `[-]` made every large file `too_large`. The slow form now runs only on files that hold the string's longest run of plain bytes: `a_long_jump_leaves_no_doubt_about_a_large_file_that_lacks_part_of_the_string`. The misses remain. YARA 4.2.3 agrees with us on the case that was tried and 4.5.4 does not, so no verdict suits both, and refusing every rule that forbids a repeat would refuse ordinary ones. `a_rule_that_forbids_a_string_matches_where_yara_gives_up_on_that_string` is expected to fail.

**Still open.** YARA 4.5 gives up on a repeat like `.*` after 1 KiB, and the scanner after 4 KiB. So a rule that forbids such a string, or uses its offset, can match in YARA 4.5 while the host is called clean.
