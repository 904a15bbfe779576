# Only a whole reading of a log says no

## The problem

The agent rebuilt osquery's tables from logged changes, and judged from side signs that no change was missing: counters, epochs, repeated rows, files' numbers and a second of stillness. For Suricata it judged from files' first lines, inodes and times. Each false no had added a sign, and seven expected failures were left. In most, a healthy log and a damaged one were the same bytes. An alert that `copytruncate` drops between its copy and its cut left no sign in the files at all.

## osquery

A snapshot on one line is the only thing that osquery logs which is whole by itself. So only that says no, while it is within `max_age_s`. Any other row says yes for that long. No log shows the schedule, so an unknown query's name fails, even in `has`. Then dropping a query or a row is always safe, and nothing needs saving.

A differential row could have gone on saying yes for ever. But its removal may never be logged, as with a new database, and answers state an age of 121 minutes.

## Suricata

`stats` lines carry `detect.alert`. No real Suricata was run, since neither Debian 12 nor conda-forge has one. These are from its source: the counting of alerts at 7.0.17, 8.0.0 and 8.0.9, and all of it at the main branch of December 2026.

| Question | What the source says | What follows |
|---|---|---|
| Is each counted alert a line? | The counter adds each packet's alerts after thresholds, and the logger writes the same list. Releases leave a bare `pass` out of both. The main branch counts it, and does not log it | Such a release would give hosts with `pass` rules a gap, and no wrong answer |
| Does it lag? | Threads hand in counters when woken, every 3 s. The line is written every 8 s | More lines than the counter is normal for some seconds |
| Restarts | The counter starts at 0. `uptime` is the wall clock less the start. A clean stop writes a last line | A line belongs to the last run only if its uptime has not fallen, and it started before that run's last line |
| Threads | `threaded: on` gives each a file, the statistics' thread too. With `totals: no`, counters are only under `threads` | Lines are sorted by time, and the last minute is judged afresh at each reading |
| Deltas, zeros | `deltas` only adds members. `null-values: false` leaves out zeros | A missing counter is 0 |
| Split logs | Each eve-log has its own types | A log with alerts and no `stats` never says no. One with `stats` and no alerts shows a shortfall |
| Repeats | A `drop` event holds its alert again | Only `event_type` `alert` counts |

Options:

- **A shortfall is a gap, and nothing else.** This was the plan. But while alerts keep coming, those that are not yet counted make up for a lost one without end. `alerts_that_never_pause_cannot_make_up_for_a_lost_one` has that log.
- **Equal numbers at some recent line.** One lost and one lagging are equal too.
- **Equal numbers at a line that follows 5 s without an alert,** within `max_silence_s`. This was built. A run's first line needs no pause, so that a new agent answers at once. More lines than the counter after a calm minute is a gap too, or a line that was read twice would hide a later loss.
- **Let the counter excuse a file that went unread,** so that `copytruncate` with `olddir` would work. Not built: between two runs only the files show that no third is missing, so their signs stay as further reasons for a gap.

A wrong guess: after an upgrade, counting could start where the old agent had read to. Every host that had ever raised an alert would then lack those for a day. So the first reading goes through the files again.

A loss used to take `signatures` away. It is now a gap, so what was read still matches.

## What it costs honest fleets

- Each differential query loses its no, and its yes after two hours, until it is made a snapshot. A snapshot of 300 rows of 200 bytes, every hour, logs 1.4 MB a day.
- `has(osquery.NAME)` no longer sets aside the hosts that lack a query.
- If alerts come at random at `r` a second, none of ten minutes' 75 lines follows a pause with a chance of (1 - e^(-5r))^75. That is 10^-15 at 0.2, 0.2% at 0.5, and 60% at 1. This is computed, and not measured. Such a sensor still says yes.
- A new agent beside a Suricata whose earlier alerts have been rotated away has a gap until its first `stats` line is a day old.

The readers lost 919 lines and gained 411, their unit tests included. osquery's went from 809 lines to 321.

Reading a day's log of 100,000 alerts took 0.43 s of CPU against 0.42, and of a million 2.27 s against 2.28, with under 1 MB more at the peak. A real agent that took over from that of 0.2.1 kept its alert, and said no through three rotations by logrotate with `copytruncate` and `compress`, until an alert was left out.

## What is left

These give the same bytes as a healthy log. A no claims only that Suricata counted no other alert, in the runs whose `stats` lines reached the agent, up to a moment within the last ten minutes.

- A run's last lines are lost together with the `stats` lines that count them, as in a power cut.
- A whole run is gone before the agent first reads the log.

## Tests

`crates/facts/tests/alert_counts.rs` is new. These were replaced, since their mechanism is gone.

| Old | New | Why |
|---|---|---|
| In `tail/tests.rs`: `the_first_line_of_an_empty_log_is_read_or_reported_as_lost`, `so_is_one_that_is_cut_off_and_followed_by_another_before_the_next_reading`, `a_line_that_is_rotated_out_of_the_kept_files_while_nobody_watches_is_reported_as_lost`, `so_is_one_that_goes_with_the_first_copy_that_was_ever_made`. In `rotation.rs`: `an_empty_logs_first_alert_is_not_denied_once_it_is_in_another_directory`, `a_shippers_bookmark_does_not_pass_for_what_an_empty_log_became` | `an_alert_that_goes_with_a_log_which_the_agent_only_saw_empty_is_not_denied` | The counter shows these losses |
| `a_quiet_log_loses_nothing_while_its_rotated_files_reach_back_to_the_last_reading` | `nothing_that_was_logged_is_denied_and_without_damage_nothing_fails` | An empty log is never reported as a loss |
| `a_copy_of_a_file_is_not_read_again_even_once_the_original_is_gone` | `a_copy_of_a_file_is_not_read_again` | Its end was about osquery's saved positions |
| `a_new_agent_denies_no_row_that_may_have_come_after_a_leftover_log`, `a_quiet_querys_rows_outlast_their_lines_and_a_new_agent_does_not_deny_them`, `rows_outlast_the_last_file_of_a_log_that_has_gone_quiet`, `rows_outlast_a_reset_once_osquery_shows_that_it_kept_its_database`, `a_run_whose_counter_is_back_at_0_denies_no_row_that_may_still_be_there`, `a_new_epoch_starts_afresh_and_the_removal_of_an_unknown_row_shows_a_gap`, `osquery_rows_are_rebuilt_from_all_four_formats`, `a_run_that_grows_while_it_is_read_denies_none_of_its_rows` | `of_osquerys_four_formats_only_a_snapshot_on_one_line_is_whole`, `a_leftover_log_with_a_date_denies_no_later_row`, `a_run_that_stalls_denies_none_of_its_rows` | Changes and rows by the line never say no |
| `a_newly_scheduled_query_says_no_unless_its_own_log_has_lost_lines`, `so_does_one_on_a_host_whose_osquery_ran_long_before_the_agent` | `a_fresh_snapshot_says_no_whatever_befell_the_log_before_it` | The no now comes from a snapshot |
| `the_queries_of_an_earlier_schedule_make_room_and_are_not_denied`, `a_snapshot_that_got_no_room_is_not_denied_in_a_new_epoch_until_it_would_be_too_old`, `a_torn_snapshot_is_missed_only_until_every_query_has_had_the_time_to_run_again` | `a_query_that_gets_no_room_is_never_denied`, `a_guard_denies_no_row_of_a_query_that_is_unknown_or_stale_or_whose_only_line_is_lost` | No name is ever denied |
| `a_quiet_querys_row_does_not_outlive_its_database_but_outlasts_anothers_edit`, `a_query_that_counts_on_in_the_new_database_brings_back_no_rows_of_the_old`, `rows_of_a_new_database_stand_once_a_slower_query_shows_it`, `a_row_does_not_outlive_its_database_though_the_new_one_repeats_no_row` | `a_row_outlives_its_database_by_no_more_than_the_stated_age` | A smaller claim: osquery logged the row within `max_age_s` |
| `a_first_run_is_found_however_many_rotations_ago_it_was` | `a_recent_row_is_found_however_many_rotations_ago_it_was` | First runs mean nothing now |
| `signatures_are_missing_while_an_unreadable_suricata_alert_is_recent` | `signatures_have_a_gap_while_an_unreadable_suricata_alert_is_recent` | A gap, in place of a missing fact |
| `a_rotated_log_is_read_on_while_the_disk_for_its_rows_is_stalled` | `a_rotated_log_is_read_on_while_the_disk_for_its_alerts_is_stalled` | Only alerts are saved |

Other tests' logs gained `stats` lines, or snapshots in place of changes where they expect a no. A check of the real programs for a row that outlives its epoch set its scene with a differential row that was three days old, and so no longer can. `a_row_does_not_outlive_its_epoch` covers it.

## Two faults of order

A rotated osquery log that was compressed late has a later time, so it was read last, and its older snapshot replaced the newer: a false no. A clock that was set back gives the same order of lines. So the snapshot with the later time stays, and if the other's rows differ it has a gap until a newer one comes.

An alert that a killed Suricata logged within a second of the next start was counted for the next run, and made up for one that was lost. After an earlier run, alerts count only from the second after the start, unless the `stats` line has an uptime of 0 (a first try without that failed the tests of rotation, whose runs last an instant). The cost is a gap if a restarted Suricata does raise an alert in its first second.
