# An excluded file was read through a second mount

**State:** fixed

**Found by** a model trying to break the fixes to facts and scans.

**How it shows.** A hash found a file in an excluded file system that was also mounted elsewhere, on the host or in a container.

**Cause.** Exclusions were not followed through a container's mounts. And an excluded mount excluded nothing elsewhere, lest `/chroot/home` blind `/home`.

**Fix.** Each container that is scanned has the exclusions followed through its own mounts. A directory's first mount is its real place, so excluding that excludes its copies, and excluding a copy does not exclude it.

**Cost.** Those patterns are followed once for each such container in a scan. A copy that is nearer the root than the first mount, or has only a subdirectory of it, is still read.

**Test.** `a_mount_is_excluded_with_its_later_copies_in_a_container_too`, in `crates/tallyproof/tests/scanner/exclusions.rs`.
