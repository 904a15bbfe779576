# A copy of an agent's memory is never found

**State:** partly fixed

**Found by** a model working on [runs](../runs.md).

**How it showed.** A virtual machine that was cloned while it ran had its original's run, and either one's no counted.

**Cause.** An agent read its network cards only when it started.

**Fix.** It reads them again at most every 10 s. If it has none of those that it had, it reports itself as a clone, under a new run.

**Test.** `a_guest_that_is_cloned_while_it_runs_reports_itself_once_it_has_other_cards` in `crates/tallyproof/tests/fleet/virtual_machines.rs`. It changes the cards under a running agent, and clones no real machine.

**Cost.** A virtual machine whose only card is replaced while it runs is listed at once, and not at its next start. [A physical one is not](r3-new-swapped-dock-makes-a-clone.md).

**Still open.** The copy can answer until it has looked. One that keeps the cards' addresses is never found.

**Expected failure.** `a_copy_of_an_agents_memory_keeps_its_host_from_saying_no`.

**Since then,** [the handover](../handover.md) has replaced dates on disks. It says what is left of this, and which tests took the place of these.
