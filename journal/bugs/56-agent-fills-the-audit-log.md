# 56. One agent's key fills the audit log

**State:** fixed

**How it showed.** Reporting a clone and withdrawing the report added 1,000 entries in 13 s, to a log that is kept for ever.

**Cause.** The limit was on a key's reports in force, and a withdrawal freed its place. A relay's token could do the same with its DNS name, at 16 KB an entry, and a spent agent's token with its hardware.

**Fix.** Every change that a caller makes counts against its share at that querier: 60 and then one a minute for a node, and 5,000 and then one every 10 s for a token that is not an admin's. Beyond that a clone's report still puts its host in doubt, but adds no entry and cannot be withdrawn. A relay's address may have 260 bytes.

**Test.** `one_agents_key_adds_few_audit_entries_and_can_still_report_a_clone` in `crates/tallyproof/tests/fleet/callers.rs`.

**Cost.** A host whose key has used up its share stays in doubt until its clones' reports run out, ten minutes later.
