# An agent that was paused over two rotations denied the file between them

**State:** fixed

**Found by** a model testing clients and connectors.

**How it shows.** With `olddir`, an alert and an osquery row in the middle file were each a verified 0.

**Cause.** Having finished the file that it held open, the agent took the present log for the very next.

**Fix.** If the file that was being written is no longer beside the log, lines count as lost unless the last good reading was under 7.5 s ago. So they do if a number is missing among files that are new.

**Cost.** With `olddir`, one rotation during a pause leaves a gap too, since it looks the same as two.

**Test.** `a_file_that_was_moved_away_is_followed_by_a_loss_unless_it_was_watched`, in `crates/facts/src/tail/mod.rs`.
