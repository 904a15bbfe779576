# Slips about `sockets` and `local_users` got no warning

**State:** fixed

**Found by** a model testing what one agent says about its host.

**How it shows.** `s.remote_port == "4443"` was a silent no.

**Cause.** The lint's tables listed members fact by fact, and lacked these two.

**Fix.** One table names the lists of records, and a member has the same type in all of them.

**Cost.** Nothing.

**Test.** `a_slip_is_refused_or_warned_of_in_every_list_and_behind_filter_and_map`, in `crates/question/tests/false_answers.rs`.
