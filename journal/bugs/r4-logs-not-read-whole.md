# A host denied what its logs had not told it whole

**State:** fixed

**Found by** a model testing the connectors, with `tallyproof-agent facts --test` on logs that it wrote. No real osquery or Suricata ran.

| How it showed | Cause | Fix |
|---|---|---|
| osquery's log ends in part of a snapshot, as on a full disk, and the snapshot before it says no. | The log's follower waited for the rest in silence. | It reports an unfinished line at each reading, and that log's queries have a gap meanwhile. |
| A new agent finds `.2` and no `.1`, and a snapshot in `.2` says no. | A hole in the numbers was ignored at the first reading. | It is a loss then too, up to the next line. |
| A row's `sha256` is empty, and every hash is denied. | osquery logs that for a file that it did not read. | The column is missing, unless the row has nothing to hash. Without that exception, a kernel thread would fail every search of processes. |
| Suricata's `detect.alert_queue_overflow` is 40, and every other alert is denied. | Discarded alerts are neither logged nor in `detect.alert`, so the counts added up. | A rise of that counter is a miscount. |

**Cost.** A reading that meets osquery in the middle of a write has a gap for 5 s. `row.sha256 == ""` fails where it matched, so ask `!has(row.sha256)`. If Suricata's counter is above 0 in the first line that an agent reads, the rise counts as of then. The no of an agent of 0.3.0 about `signatures` is no longer believed.

An unfinished line of Suricata's makes no gap, since it writes in blocks, and its count shows a lost alert.

A model that tested the fix found `SHA256` and `sha256_hash` still denied, since only a name's end counted, in lower case. Any part now does. A column that is renamed to plain `hash` still denies.

**Tests.** `an_empty_hash_of_osquery_denies_nothing_in_a_column_that_was_renamed`, `a_snapshot_denies_nothing_while_its_log_ends_in_part_of_a_line`, `a_snapshot_from_before_a_missing_rotated_file_denies_nothing`, `a_file_that_osquery_did_not_hash_denies_no_hash` and `an_alert_that_suricata_discarded_is_not_denied_within_the_window`.
