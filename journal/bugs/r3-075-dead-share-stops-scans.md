# A dead share stopped every hash scan

**State:** fixed

**Found by** a model testing what one agent says.

**How it showed.** One program from a share that no longer answered kept every scan from the local disk, and each left a scanner that could not be killed.

**Cause.** Programs were read before the walk, on the scanner's only thread, and nothing counted stuck scanners.

**Fix.** A thread of its own touches each share first (`scanner/hangs.rs`), for programs, walks and paths alike. One that is silent for 2 s is a gap. Later scans leave it alone while that scanner is stuck, and at most eight can be. Programs on shares are read last.

**Test.** `a_share_that_hangs_is_a_gap_and_hides_no_other_file` in `crates/tallyproof/tests/scanner/mounts.rs`, and `a_share_is_left_alone_for_just_as_long_as_a_scanner_is_stuck_on_it` in `hangs.rs`.

**Cost.** A share that dies in the middle of a reading still costs that scan, and later ones then avoid every share until its scanner has ended.
