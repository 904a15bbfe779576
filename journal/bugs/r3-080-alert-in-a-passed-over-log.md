# An alert in an oddly named file or a cut line was denied

**State:** fixed

**Found by** a model following the journal's leads.

**How it shows.** An alert was a no in `eve.json.old`, as the only and unfinished line of a rotated file, or cut short in JSON with spaces.

**Cause.** Each was passed over without a gap.

**Fix.** Any name that starts with the log's is read. A file that has been left needs no whole line. A damaged event counts as an unreadable alert unless it says that it is something else.

**Cost.** Nothing.

**Test.** `an_alert_in_an_odd_file_or_a_damaged_line_is_not_denied`, in `crates/facts/tests/log_faults.rs`.

**Checked.** A tester saved an extract as `results.log.txt`, which the fix read as more runs, and so denied a row. A new file with no number or date is now passed over unless the log has been rotated: `an_extract_beside_the_log_is_not_read_as_more_runs`.

Another model found that an indented copy, such as `eve.json.pretty`, then took `signatures` away. It is no log, and is passed over.
