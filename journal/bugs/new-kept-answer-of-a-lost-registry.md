# An answer from a kept store cannot be checked without its registry

**State:** partly fixed

**How it showed.** A host enrolled after a backup, and was counted in an answer. After a restore, that answer came back from the old disk. Its lists of hosts failed for ever, and `verify` rejected its evidence.

**Cause.** Evidence names hosts by number, and the restored registry gave those numbers to others. Only the answers were taken from a kept store.

**Fix.** Before the first answer of a kept store is saved, the rows of its registry are copied into the ledger, and each answer points to them. Lists of hosts, a host's matches and `GET /v1/fleet?answer=ID` use that registry. A host is not credited with a match from before it had its number, and the querier learns no matches from such answers.

**Test.** `an_answer_from_a_history_that_was_given_up_keeps_its_hosts_and_its_evidence` and `a_kept_answer_counts_for_its_own_hosts_…` in `crates/tallyproof/tests/fleet/kept_stores.rs`. There `an_answer_outlasts_the_destruction_of_its_registry` is expected to fail.

**Cost.** A copy of the registry for each kept store that gives answers, and a row and a commit for each such answer. They do not expire. Two new tables, one new parameter, and a file in the kept store.

**Checked.** The first reproduction is gone, but two attacks worked, and are mended. Damage to an old version in the kept store spoilt its answers although the ledger had that version, so the ledger now fills in up to the last change that both have (`a_kept_answer_needs_no_version_from_its_store_that_the_ledger_has_too`). And an answer that was read from half a copy kept half a registry for ever (`an_answer_gets_the_rows_of_its_kept_store_that_are_copied_in_after_it`). These mends have had no second check.

**Why no fix is possible.** A destroyed version of the registry held the only record of which host and key each new number meant.

**Still open.** If damage destroys the last copy of a version of the registry, later answers come back, but their lists of hosts and their evidence may not be usable. The same holds for a damaged version that the ledger has since folded into a snapshot.
