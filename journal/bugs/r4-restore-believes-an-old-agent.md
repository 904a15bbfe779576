# After a restore, a newer host's old agent is believed

**State:** fixed

**Found by** a model testing the operator's tools.

**How it showed.** All hosts in the backup were upgraded, and one with 0.3.0 had enrolled since. After the restore, a question that 0.3.0 reads differently gave a `verified`, certain 0, where the truth was 1. That lasted until the host checked in.

**Cause.** A host with no row in `agent-builds` passes for the oldest release that has one. That is safe for a new host, whose agent asks for leave before it answers. But a host that a restore takes back is running already.

**Fix.** The change that takes a host back also records its release as `unknown`, which is older than any. The change that begins a restore does so for the backup's hosts that had yet to say.

**Test.** `a_host_that_may_have_started_since_the_backup_passes_for_no_release_after_a_restore` in `crates/tallyproof/tests/fleet/old_agents.rs`.

**Cost.** Until such a host checks in, it counts as too old even if it is upgraded.

**Limits.** An agent that was downgraded since the backup passes for the backup's release until it checks in. This is from reading the code.
