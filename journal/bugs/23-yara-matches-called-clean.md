# 23. Files that match a YARA rule are called clean

**State:** fixed

**How it showed.** `$b in (filesize-1024..filesize)` missed a small file, `[-]` missed markers 5,000 bytes apart, and `pe.is_signed` was never true. A `fullword` string at the edge of a piece counted as a word.

**Cause.** `boreal` gives false for a negative bound, looks 4 KiB to either side of a literal, and verifies no signature as we build it. It takes the edge of a piece for the edge of a word.

**Fix.** Rules are rewritten before they run, with their includes: a range starts at 0, and a string with a long jump becomes a pattern that `boreal` runs over the whole file. `is_signed`, `verified`, and a long lazy gap in a `wide` or `fullword` pattern are refused. Pieces are cut between words. Stamps of cleared files hold the scanner's version, so all files are read again.

Against YARA 4.5.4, on random rules and files, 12 of 23,903 matches were not ours. In each we had found a string that YARA misses, since it gives up on a repeat like `.*` after 1 KiB, and the rule forbade that string or used its offset.

**Test.** `a_range_may_start_before_the_file`, `a_long_jump_is_followed_as_far_as_the_rule_says`, `a_rule_that_needs_a_programs_signature_verified_is_refused` and `the_edge_of_a_piece_is_not_the_edge_of_a_word` in `crates/tallyproof/tests/scanner.rs`.

**Cost.** One full scan after the upgrade. A string with a long jump is 6 to 70 times slower (0.7 to 6.6 s for 161 MB of programs), and one with thousands of distant matches in a file can leave a host `out_of_time`. A rule with `[-]` may leave a file above `max_file_bytes` as `too_large`. One refused rule in a host's own files makes its `signatures` missing, and the agent's log names it.
