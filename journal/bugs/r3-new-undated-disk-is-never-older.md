# A disk that was last used by `23f36eb5` is never taken for older

**State:** fixed

**Found by** a model testing the core.

**How it showed.** A template was made of a virtual machine, and the fleet was upgraded. The machine matched and was switched off. A copy of the template, with the new agent, gave a certain 0.

**Cause.** That release kept no dates, and a disk without one was not judged, or every host would have been doubted at the upgrade.

**Fix.** An agent says that its disk is undated. The first such disk of a host is believed, and the date of the host's last answer is noted. Any other is older if the host has answered since. An agent of that release cannot answer today's queriers, so those answers dated a disk.

**Test.** `a_copy_from_before_disks_had_dates_is_older_once_its_host_has_dated_one` in `crates/tallyproof/tests/fleet/virtual_machines.rs`.

**Cost.** One more row and write for each host that is upgraded from that release. A host whose agent goes back to it, and is upgraded again, is listed until an admin dismisses that.

**Limits.** If a template is the first of the two to start after the upgrade, nothing shows its age. The same goes for the first template of a host that an earlier release upgraded, since nothing was noted then. Going by whether the host's last notice named a run was tried for that, and doubted every upgraded host: `23f36eb5` named them too.

**Since then,** [the handover](../handover.md) has replaced dates on disks. It says what is left of this, and which tests took the place of these.
