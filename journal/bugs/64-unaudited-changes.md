# 64. Retention, replacing a querier and some scans leave no audit entry

**State:** fixed

**How it showed.** `ledger retention` and `ledger replace` left no entry. The ordinary question `host == "till" // scan 100` made a host scan, with none either.

**Cause.** The operator's commands went to the ledger directly. A host takes any question of that form for a request, and the queriers passed it on.

**Fix.** Both commands carry their entry, and a restore adds one once the ledger is running. They are by `operator:ledger`. Questions and monitors of that form are refused.

**Test.** `what_an_operator_does_to_the_ledger_is_audited_and_no_question_passes_for_a_scan` in `crates/tallyproof/tests/fleet/access.rs`.

**Cost.** A replacement takes effect before its entry is committed, since it may be made without a leader.

**Checked.** Both reproductions were run again. The log was read after a run of replacements and restores, and had an entry for each that the last backup covered.
