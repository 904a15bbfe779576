# A cleaned host went on matching after osquery got a new database

**State:** fixed

**Found by** a model trying to break the fixes to facts and scans.

**How it shows.** A query that was empty in the new database kept its old rows, even after a restart.

**Cause.** Tables are saved, and an empty first run logs nothing. What one query showed about the database told the others nothing.

**Fix.** A run 0 that repeats rows shows a new database: after an edit or a reset osquery logs only changes. Every other query's rows are then set aside until it logs them again, or osquery shows that it kept its database. A query that counts on in the new database shows nothing about the old.

**Cost.** A query that had rows, and is now empty, has a gap until it logs a whole run. One that was empty still says no. A new database in which no query repeats a row goes unnoticed.

**Test.** `a_quiet_querys_row_does_not_outlive_its_database_but_outlasts_anothers_edit` and `a_query_that_counts_on_in_the_new_database_brings_back_no_rows_of_the_old`, in `crates/facts/tests/log_faults.rs`.

**Checked.** Another model found that rows which a quicker query had logged in the new database were set aside too. They now stand if its counter went back, or if it first logged in the last hour and the later half of the time in question: `rows_of_a_new_database_stand_once_a_slower_query_shows_it`. So a host that first matches, is cleaned and gets its new database within that time goes on matching.
