# A literal among records, a slip behind `filter` or `map`, and a number for a version were a certain 0

**State:** fixed

**Found by** a model testing clients and connectors.

**How it shows.** `"203.0.113.7" in connections` and `os.version == 12` were a verified 0 with no warning.

**Cause.** The lint knew only `seen`'s lists as records, and lost a value's fact at any loop.

**Fix.** It gives each value a path, such as `connections[].remote_port`, through members, indexes and loops, and judges literals by that.

**Cost.** Such questions are now refused, so a monitor of one must be rewritten.

**Test.** `a_slip_is_refused_or_warned_of_in_every_list_and_behind_filter_and_map`, in `crates/question/tests/false_answers.rs`.
