# Hashes missed some of a container's own files

**State:** fixed

**Found by** a model testing clients and connectors.

**How it showed.** A file in a container's tmpfs was `clean` if an earlier mount lay covered at its directory, if the process's first thread had ended, or if the only process had called `chroot`.

**Cause.** The kernel lists covered mounts too, and the scanner passed over their paths, on the host as well. It looked only at a process's first thread. After a `chroot`, the kernel lists only the mounts below the new root.

**Fix.** Covered mounts are dropped from the list, by their parents' IDs. Another thread stands in for the first.

**Test.** `a_mount_that_a_later_one_has_covered_hides_nothing_of_that` and the next, in `crates/tallyproof/tests/scanner/mounts.rs`.

**Cost.** None.

**Checked.** Another model found that after `mount --rbind /data /data`, a volume below it and its copy swapped roles, so an excluded file was read, or the volume was `clean` unread. Each mount now keeps the rank of the first at its path: `a_mount_stays_ahead_of_its_copy_when_its_parent_is_bound_over_itself`.

**Jails** are now read too. See [what a scan did not read](../what-a-scan-did-not-read.md).
