# 56. One agent's key fills the audit log

**State:** fixed

**How it showed.** Reporting a clone and withdrawing the report added 1,000 entries in 13 s, to a log that is kept for ever.

**Cause.** The limit was on a key's reports in force, and a withdrawal freed its place. A relay's token could do the same with its DNS name, at 16 KB an entry, and a spent agent's token with its hardware.

**Fix.** Every change that a caller makes counts against its share at that querier: 60 and then one a minute for a node, and 5,000 and then one every 10 s for a token that is not an admin's. Beyond that a clone's report still puts its host in doubt, but adds no entry and cannot be withdrawn. A relay's address may have 260 bytes.

**Test.** `one_agents_key_adds_few_audit_entries_and_can_still_report_a_clone` in `crates/tallyproof/tests/fleet/callers.rs`.

**Cost.** A host whose key has used up its share stays in doubt until its clones' reports run out, ten minutes later.

**Checked.** Two faults were found and fixed, with tests in `crates/tallyproof/tests/fleet/callers.rs`. A relay's token could still add relays without end, each with an audit entry, if it gave IP addresses (`a_relays_token_cannot_add_relays_without_end`). And each time that an honest client asked again about a relay's waiting move counted as a change, so moving many relays could use up its share (`asking_again_while_a_relays_move_waits_does_not_use_up_a_tokens_changes`).
