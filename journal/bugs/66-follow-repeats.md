# 66. `follow --output` repeats lines after a full disk

**State:** fixed

**How it showed.** The disk filled in the middle of a page, and the file was rotated away to make room. The files then held 160 lines for 100 answers.

**Cause.** The cursor was copied to `FILE.cursor` only after a write that had succeeded.

**Fix.** It is also copied when a write fails, and before a torn line is ended. `FILE.cursor` takes its room before the first line.

**Test.** `a_follower_repeats_no_line_when_its_full_file_is_rotated_away` in `crates/tallyproof/tests/fleet/bad_disks.rs`.

**Cost.** None.

**Checked.** The file was filled and rotated away 33 times, at different places in a line. Each answer was written exactly once.
