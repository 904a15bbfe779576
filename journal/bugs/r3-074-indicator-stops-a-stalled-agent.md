# An indicator stopped an agent whose disk was stalled

**State:** fixed

**Found by** a model testing what one agent says.

**How it showed.** With `data_dir` frozen, publishing or withdrawing an indicator took the host out of every answer.

**Cause.** The agent's own thread made the scans' directory, and deleted files in it.

**Fix.** A thread of its own deletes them, and the scanner makes the directory. If that takes 20 s, it scans without its memory.

**Test.** `a_new_list_of_indicators_does_not_wait_for_a_stalled_disk` in `crates/facts/tests/stalled_disk.rs`.

**Cost.** None.
