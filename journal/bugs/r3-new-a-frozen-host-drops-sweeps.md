# A host that was frozen drops whole sweeps

**State:** fixed

**Found by** a model auditing [the draft of 0.3.0](../draft-of-0.3.0.md).

**How it showed.** Hosts that were frozen for 10 s under load were missing from complete late records.

**Cause.** The agent's backlog keeps 256 requests of a relay, and dropped the oldest. Most requests are repeats, so whole sweeps went.

**Fix.** It drops repeats first. An unprivileged agent's socket can still overflow sooner, unless `net.core.rmem_max` is raised.

**Test.** `a_host_that_was_frozen_loses_repeats_and_no_sweep` in `crates/agent/src/backlog.rs`.

**Cost.** None.
