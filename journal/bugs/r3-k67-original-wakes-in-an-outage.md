# An original that wakes during an outage is forgotten after it

**State:** fixed

**Found by** [the audit's row D19](../audit-of-the-timing-core.md#what-broke-them).

**How it showed.** A frozen original woke beside its copy while the queriers had no majority. For up to 12 s, answers were `verified` with no warning of a clone. Their interval held the host.

**Cause.** The original checks in as it wakes. A querier with no leader kept that news to itself, for 7 s.

**Fix.** It keeps the caller among the agents that no leader has judged. Those do not lapse during an outage, and every new leader is told of them.

**Test.** `the_next_leader_doubts_a_host_whose_original_woke_and_checked_in_during_an_outage` in `crates/tallyproof/tests/fleet/clones.rs`.

**Cost.** None.
