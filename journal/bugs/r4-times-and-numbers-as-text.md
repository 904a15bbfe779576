# A time or a number was compared as text, and a SHA-256 with a list of MD5s

**State:** fixed

**Found by** a model testing the clients and connectors.

**How it showed.** `p.started_at > "2027-01-11T01:02:41+09:00"`, `r.port == 4444` on an osquery row, and `p.sha256 in lists.md5` were verified noes on a host that matched what was meant.

**Cause.** The agent's times and osquery's numbers were plain text. The last two questions only got a warning.

**Fix.** Both are marked, and compare by value. That made the warning needless. A question that only looks for a SHA-256 in lists with none is refused. One that asks something else too keeps its warning, since refusing it would hide an advisory's other matches.

**Test.** `a_hosts_time_is_compared_as_a_time` and `a_number_that_osquery_logs_as_text_is_that_number_too` in `crates/question/tests/false_answers.rs`, and `a_search_for_a_sha256_in_a_list_that_has_none_is_refused` in `crates/tallyproof/tests/fleet/lists.rs`.

**Cost.** 16 steps for each comparison of a time. A column that osquery logs as a number still differs from a number in quotes.
