# A shipper's bookmark passed for one of the log's files

**State:** fixed

**Found by** a model testing monitors and logs.

**How it showed.** With `eve.json.bookmark` beside the log, `signatures` went missing for a day after a rotation, and for good beside a thread's log. `9816bd34` did not read such files.

**Cause.** Any JSON under such a name was taken for a rotated file, and each rewrite of it for a loss.

**Fix.** A file with an unknown suffix is passed over if its first line is a whole JSON object with neither `event_type` nor `unixTime`.

**Test.** `a_shippers_bookmark_beside_the_log_is_none_of_its_files` and the next test, in `crates/facts/tests/rotation.rs`.

**Cost.** Its first line is read at each reading.

**Checked.** The same model found that `eve.json.tar.gz` took `signatures` away, and that it or an extract such as `results.log.sample` gave osquery's queries a gap. An archive with no number or date is now passed over, and [an extract gives no rows](r3-new-leftover-log-denies-rows.md): `an_extract_or_an_archive_that_a_new_agent_finds_beside_the_log_changes_nothing`, in `crates/facts/tests/log_faults.rs`.
