# A guest whose card has a maker's address passes for physical

**State:** partly fixed

**Found by** a model working on [runs](../runs.md).

**How it showed.** An older copy of such a virtual machine was not judged, and gave a certain 0.

**Cause.** Only the address told a physical machine.

**Fix.** On Linux the agent also demands that the kernel reports no hypervisor.

**Test.** `an_older_copy_of_a_guest_is_doubted_although_its_card_has_a_makers_address` in `crates/tallyproof/tests/fleet/virtual_machines.rs`. Its guest is a made-up root directory.

**Cost.** Such a guest now needs an admin after a rollback, like any other.

**Still open.** Windows reports a hypervisor on physical machines too, so there the address still decides. A hypervisor that hides itself gives the same bytes as none.

**Expected failure.** `an_older_copy_of_a_guest_is_doubted_although_its_hypervisor_is_hidden`.

**Since then,** [the handover](../handover.md) has replaced dates on disks. It says what is left of this, and which tests took the place of these.
