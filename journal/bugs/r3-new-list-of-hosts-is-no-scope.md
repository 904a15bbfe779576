# A published list of hosts gives a question no scope

**State:** fixed

**Found by** a model testing counts.

**How it showed.** `host in lists.servers && ...` was a `verified` 0 while all ten servers were unheard, switched off or failing. With the names written out it was not.

**Cause.** A scope was worked out from the text alone, and every list was unknown.

**Fix.** The querier that sweeps looks labels up in the versions that the question names, and so does a monitor that is clearing. If it no longer has one of them, the answer is `incomplete`.

**Test.** `a_published_list_of_hosts_gives_a_question_its_scope` and its neighbour in `crates/tallyproof/tests/fleet/list_scopes.rs`.

**Cost.** A question that reads both a label and lists reads those lists from the leader's disk first.
