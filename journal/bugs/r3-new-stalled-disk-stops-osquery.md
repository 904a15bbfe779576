# A stalled `data_dir` took `osquery` away

**State:** fixed

**Found by** a model trying to break the fixes to facts and scans.

**How it shows.** The fact went missing at the log's next rotation.

**Cause.** The readers of osquery's and Suricata's logs saved on their own threads.

**Fix.** Another thread writes, one at a time for each file. Only the latest state waits for it.

**Cost.** A state that comes during a write is saved at the next reading, 5 s later.

**Test.** `a_rotated_log_is_read_on_while_the_disk_for_its_rows_is_stalled`, in `crates/facts/tests/stalled_disk.rs`.
