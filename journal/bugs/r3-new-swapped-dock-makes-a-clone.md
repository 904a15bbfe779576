# A host whose dock is swapped takes itself for a clone

**State:** fixed

**Found by** a model that read [the fix for copies of memory](r3-k08-copy-of-the-memory.md).

**How it showed.** A physical host's only network card was replaced while its agent ran. It stopped answering, and was listed as a clone on other hardware.

**Cause.** The agent compared its cards with those that it had started with. It ignored those that it had saved, and that a running physical machine cannot be copied.

**Fix.** Saved cards count too. A physical machine takes new cards with their makers' addresses as its own. Any card that is gained is saved at once, so the next start accepts it.

**Test.** `a_physical_host_whose_dock_is_swapped_while_it_runs_is_no_clone_then_or_after_a_restart` in `crates/tallyproof/tests/fleet/virtual_machines.rs`.

**Cost.** A live clone of [a guest that passes for physical](r3-k07-guest-with-a-makers-address.md) is no longer found by its cards. A host whose only card is swapped while it is off still needs `enrol --move`, since its disk could be in another machine.
