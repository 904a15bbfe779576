# A copy that lacks only answers without leave is believed

**State:** fixed

**Found by** a model testing the core.

**How it showed.** A host was shut down and copied. It then started while it could get no leave, matched, and was switched off. A clean machine on the copy gave a certain 0.

**Cause.** Only answers with leave were dated, although the others' matches count.

**Fix.** The log of dates also has each host's last two runs without leave, until the host answers with leave. A disk is older if it lacks the last such answer of any run but its own. One date would not do, since an older copy could then make its disk new by answering before it asks for leave.

**Test.** `a_copy_that_lacks_only_answers_without_leave_is_older` in `crates/tallyproof/tests/fleet/virtual_machines.rs`.

**Cost.** About 14 bytes in a sweep's row for each such run. If a copy answers while its original is off, the original's own disk is then listed.

**Limits.** While over 1,000 runs lack leave, only each one's first answer is dated. A host that has never given any notice is not judged.
