# 18. One question that reads `host` freezes the leader

**State:** fixed

**How it showed.** After one accepted question of 230 bytes, nobody was answered for 82 s at 20,000 hosts. An everyday list of 45 prefixes got a 503 at 400,000.

**Cause.** The scope was worked out on the protocol's thread, with a fresh budget for each host, and again up to three times for each caller.

**Fix.** The scope is worked out once, before the question is queued, and travels with it. The whole fleet shares one budget of steps, and a question that needs more is refused with a 400. Taking the other hosts into the scope would have diluted its test of silence.
The work is done in slices on two to six other threads, at which askers take turns. If the registry changes while the question is queued, only the new hosts are looked at, for up to 50,000 steps. Any beyond that stay in scope.
The check for misspelt names also goes through every host, so it runs only for a question that was admitted, and takes one look-up a host.

**Test.** `the_whole_fleet_shares_one_budget_for_a_scope` in `crates/protocol/tests/fleet/scopes.rs`, and `costly_scopes_hold_up_neither_the_protocols_thread_nor_another_asker` in `crates/overlay/src/lib.rs`.

**Cost.** A question of over 500 steps a host is refused at 400,000 hosts. One whose scope is not ready in half of its time gets a 429. A question that is forwarded to the leader now names its asker, so a querier of 0.2.0 under a newer leader sweeps for itself.

**Checked.** The steps of 18 everyday questions were counted. The part of a question that reads no label was paid for again by every host, so `host.contains("-pos-")` beside a search for 50 files took 1,034 steps a host, and would have been refused at 400,000 hosts. Such parts are now worked out once (`the_part_of_a_question_that_reads_no_label_is_not_paid_for_by_each_host` in `crates/question/tests/labels.rs`). A list of 40 `host.contains` still takes about 900 steps, and is refused at that size, though the same search as one pattern takes under 20. No fleet of 400,000 was run.
At 400,000 hosts, beside a loop of the costliest questions that are accepted, all 24 of another token's questions were verified within 1.8 s, including `host == "x"` and a list of 45 prefixes.
