# A cut name was taken for the whole, in `seen` and in osquery's rows

**State:** fixed

**Found by** a model testing the clients and connectors.

**How it showed.** `p.parent_name == "php-fpm-storefront"` was a verified no in `seen.processes`. So was a long name in an osquery row with no `pid`.

**Cause.** `seen` packs only the members that a question reads, which left out the flag that says that a name is cut. A row counted as a process's only if it had `pid`.

**Fix.** A member's `_is_cut` is needed whenever the member is. A row is a process's by any column that only processes have, or by its program's path. In any other row but a package's, a name of exactly 15 bytes fails against a text that runs on from its end. Taking all those for cut would have failed every search of any table with one such name.

**Test.** `a_cut_name_is_not_taken_for_the_whole_though_the_question_reads_only_the_name` in `crates/question/tests/seen.rs`, and `a_long_name_is_not_denied_whichever_columns_osquery_selects` in `crates/question/tests/false_answers.rs`.

**Cost.** In a row that shows no sign of a process, a pattern, or a search that shares under four bytes with the name's end, still goes by the 15 bytes.
