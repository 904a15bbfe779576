# A container's packages were denied

**State:** fixed

**Found by** a model that built the scan.

**How it shows.** An advisory for a package that only a running container had gave a verified no.

**Cause.** `system_packages` had only the host's databases.

**Fix.** It has those of containers that use dpkg, apk or opkg, under their own releases. Any other container with a database is a gap in its release. The host's `rpm` is not run on a database that a container may have written.

**Cost.** Each question about `system_packages` looks at every process's root, and reads each container's database. A host with an rpm container cannot deny a list that may be about that release.

**Test.** `a_containers_packages_are_listed_or_are_a_gap_in_its_release`, in `crates/tallyproof/tests/scanner/libraries.rs`.
