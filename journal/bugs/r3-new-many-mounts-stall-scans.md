# One exclusion and many mounts stalled every scan

**State:** fixed

**Found by** a model testing clients and connectors.

**How it showed.** With any `exclude`, a scan first took 7 to 12 s of CPU among 1,000 mounts, and 119 s among 3,000. `9816bd34` took 0.02 s.

**Cause.** To find the other names of each mount, it was held against every other.

**Fix.** Mounts are indexed by the directory that they show.

**Test.** `a_mounts_other_names_are_found_among_very_many`, in `crates/indicators/src/scanner/mounts.rs`, has no clock. The old way would make billions of comparisons in it, so it would stall, and not fail.

**Cost.** None. The work still grows with the square of the copies of one and the same directory.

**Checked.** Another model found that excluding the directory of 2,000 mounts made a hash scan ten times slower, since each mount got patterns of its own. One that is covered anyway now gets none. That has no test of its own.
