# A hardened service in a container failed every hash scan

**State:** fixed

**Found by** a model testing the console and upgrades.

**How it showed.** Once a container's service with `ProtectHome=yes` had a lower process ID than its init, every scan gave "cannot read" for its `/home`.

**Cause.** The fix of [bug 79](r3-079-containers-file-is-clean.md) walked each file system through the first process that had it. The empty directory that systemd binds over `/home` was then read as hidden from the agent. And whatever that one process had covered with a mount was not walked at all.

**Fix.** All processes' mounts of a file system are gathered first. The widest is walked, and each place that is covered there is walked through a process that sees it. A mask is passed over only if it is empty.

**Test.** `what_a_containers_service_hides_from_itself_is_no_gap_and_is_hashed` and `a_containers_file_system_with_no_permissions_is_clean_only_if_it_is_empty` in `crates/tallyproof/tests/scanner/mounts.rs`.

**Cost.** Two more system calls for each file system that is walked. A directory that is covered for every process is not read, as on the host itself.
