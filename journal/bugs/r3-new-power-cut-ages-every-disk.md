# After a power cut, hosts' own disks are taken for older

**State:** fixed

**Found by** a model testing the operator's tools. `9816bd34` did not have this bug.

**How it showed.** Agents started 70 s before the queriers. Every virtual machine that matched a question before it had leave was listed as `older_disk` until an admin dismissed it.

**Cause.** A sweep that hears nobody with leave saves no dates, so the queriers took them from its answer. They dated every match, although a run without leave does not date its disk in that way.

**Fix.** They take a date only from a no, which needs leave.

**Test.** `a_guest_is_not_made_older_by_its_own_match_from_before_it_had_leave` in `crates/tallyproof/tests/fleet/virtual_machines.rs`.

**Cost.** Under a leader of an earlier release, a host that matches every question gets no new date.
