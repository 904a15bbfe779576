# 22. Suricata's alerts are lost at a rotation or a restart

**State:** fixed

**How it showed.** A host said yes to an exploit, restarted after its log was compressed, and said no. With `copytruncate`, an alert of the last five seconds was never read.

**Cause.** The agent knew a log by its inode, read only `eve.json.1` at a start, and kept nothing on disk. It took a truncation for a new beginning, and reported no gap.

**Fix.** A file is known by its first line, which every kind of rotation keeps. When the log starts with another line, the agent goes back through the rotated files to the one that it was reading, and reads on from there. If that is gone, `signatures` is missing until the lost lines would be out of the window. The alerts and the position are saved at each rotation. osquery's logs use the same reader. Seven agents kept every alert, and never failed, under the real logrotate with `compress`, `delaycompress`, `copytruncate`, `dateext` and xz, with restarts in between.

**Test.** `crates/facts/tests/rotation.rs`, and `lines_around_a_copy_and_truncation_are_read_once_even_if_the_log_outgrows_its_old_length` in `crates/facts/src/tail/mod.rs`.

**Cost.** A new file, `suricata.json`, and the crate `flate2`. Each compressed file is read once. A host that combines `copytruncate` with `olddir` or `rotate 0` now fails questions about `signatures`, since it cannot read what was cut off.

**Checked.** Files that an earlier kind of rotation had left behind were put first, and ended the search. A host that had gone from `dateext` to numbers then failed after a restart, and a new agent did not get as far as `eve.json.1`. Dated and numbered files are now merged by their times: `files_that_an_earlier_kind_of_rotation_left_behind_hide_no_later_ones`. A second check found that a short date, as in `eve.json.0102`, was taken for a number. The files were then in the wrong order, and a new agent denied an alert of three hours before: `a_short_date_in_a_files_name_is_not_taken_for_its_number`. After that change the seven agents again kept every alert under the real logrotate.
