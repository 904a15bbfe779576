# A copy that lacks only answers without leave is believed

**State:** fixed

**Found by** a model testing the core.

**How it showed.** A host was shut down and copied. It then started while it could get no leave, matched, and was switched off. A clean machine on the copy gave a certain 0.

**Cause.** Only answers with leave were dated, although the others' matches count.

**Fix.** The log of dates also has each host's last two runs without leave, until the host answers with leave. A disk is older if it lacks the last such answer of any run but its own. One date would not do, since an older copy could then make its disk new by answering before it asks for leave.

**Test.** `a_copy_that_lacks_only_answers_without_leave_is_older` in `crates/tallyproof/tests/fleet/virtual_machines.rs`. It fails when those dates are left out of a disk's judgement. It passed on the code from just before the fix, probably because [another bug](r3-new-power-cut-ages-every-disk.md) then dated the host's match.

**Cost.** About 14 bytes in a sweep's row for each such run. If a copy answers while its original is off, the original's own disk is then listed.

**Limits.** While over 1,000 runs lack leave, only each one's first answer is dated.

**A host that had never given notice** was not judged at all, since its empty disk says nothing about answers with leave. It is now held against those without. `so_is_one_of_a_host_that_has_never_given_notice` shows that, and `such_a_host_is_believed_on_its_own_disk` is its control. A virtual machine's first notice now costs one read of the ledger, as its later ones do. An agent of `9816bd34` does not date such answers, so its own disk is listed if it gave some and was restarted before it ever had leave.

**Since then,** [the handover](../handover.md) has replaced dates on disks. It says what is left of this, and which tests took the place of these.
