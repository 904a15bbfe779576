# An agent keeps a retired key on its disk

**State:** fixed

**How it showed.** `indicators_from_before_and_after_a_rotation_are_scanned_for_even_after_a_restart` took 32 to 95 s. It waits for the old key to leave an agent's disk, and that waited for a routine check-in.

**Cause.** An agent dropped the old keys by itself 10 s after the switch, but only in memory, and only when a further sweep came. After a restart within the check-in period it obeyed them again.

**Fix.** The agent looks every second, and saves its identity without them.

**Test.** `a_retired_key_leaves_an_agents_disk_without_a_check_in` in `crates/tallyproof/tests/fleet/keys.rs`.

**Cost.** One more small write on each host for each rotation.

**Checked.** By reading only, against a check-in that saves both keys again and against a restore. Nothing was found. The keys with which a host enrolled stay in `credentials.json`, and are used if `identity.json` is lost.
