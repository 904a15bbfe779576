# A virtual machine that was copied at any time after a restore failed questions for good

**State:** fixed

**Found by** the audit, in two runs. The first [took it for a matter of minutes](../audit-of-the-merge.md) after a restore.

**How it showed.** Thirteen minutes after a restore, a host was frozen and copied. The copy was given its own identity, and the original restarted. It then failed every question that it did not match, to the end of the run. That broke rows B2, D12, D22 and D44 in 863 answers. Each named the host, and no count was wrong.

**Cause.** A host gave no notice after a restore if the backup already named its run. So its latest notice stayed older than the restore, however often it checked in. The copy's notice was then judged as if later runs might have been lost, which opens a run with no number. No secret can end that.

**Fix.** A check-in of a virtual machine asks for a notice while its latest is older than the last restore. Hosts whose run the backup did not name already gave one, and it is judged the same way. A physical host needs none, since its cards end its earlier runs.

**Cost.** One notice for each virtual machine after a restore, spread over a period of check-ins. That was not measured at full size.

**Test.** `a_guest_that_ran_through_a_restore_says_no_again_once_its_copy_has_another_key` in `crates/tallyproof/tests/fleet/virtual_machines/restored_runs.rs`.

**What is left.** A host that is copied between a restore and its next check-in still needs a dismissal. Nothing can then show that no run was lost.
