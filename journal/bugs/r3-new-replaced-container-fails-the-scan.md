# A container that was replaced during a hash scan cost the host its verdict

**State:** fixed

**Found by** a model testing the console and upgrades.

**How it showed.** While short jobs ran in containers with a tmpfs each, 6 of 8 scans gave "cannot read". The test for the fix also showed a false `clean`: a process ended with its namespace, while another namespace kept the file system.

**Cause.** The fix of [bug 79](r3-079-containers-file-is-clean.md) knew a file system by its device's number and its namespace's inode. Linux gives both out again at once, and a file system can outlive a namespace.

**Fix.** When the process that led to a device has gone, whatever now has that number is walked through another process, in any namespace. Holding the namespace open instead would keep a stopped container's volumes busy for the whole scan.

**Test.** `a_scan_goes_on_by_another_way_when_a_containers_process_ends` in `crates/tallyproof/tests/scanner/mounts.rs`.

**Cost.** Such a file system is walked again, up to 20 times. If the way is lost every time, the host is `unreadable`.
