# An excluded file was read through a second mount

**State:** fixed

**Found by** a model trying to break the fixes to facts and scans.

**How it shows.** A hash found a file in an excluded file system that was also mounted elsewhere, on the host or in a container.

**Cause.** Exclusions were not followed through a container's mounts. And an excluded mount excluded nothing elsewhere, lest `/chroot/home` blind `/home`.

**Fix.** Each container that is scanned has the exclusions followed through its own mounts. A directory's first mount is its real place, so excluding that excludes its copies, and excluding a copy does not exclude it.

**Cost.** Those patterns are followed once for each such container in a scan.

**Test.** `a_mount_is_excluded_with_its_later_copies_in_a_container_too`, in `crates/tallyproof/tests/scanner/exclusions.rs`.

**A part of it.** A mount of a subdirectory is now excluded with the file system's first mount: `a_part_of_an_excluded_mount_is_excluded_wherever_it_is_mounted`. So excluding a data disk also excludes a `/home` that is bound from it. A view that holds the root itself, as OSTree's `/sysroot` does, excludes nothing else, and a Btrfs subvolume counts as a file system of its own. Btrfs was not tried.

**A copy that is nearer the root** than the first mount is now neither read nor `clean`. See [what a scan did not read](../what-a-scan-did-not-read.md).
