# One container kept its host from denying any package

**State:** fixed

**Found by** a model testing the changes to libraries, containers and keys.

**How it shows.** A distroless container was a gap in `system_packages`. With it, or with one that uses rpm, even a question with `p.path == "/"` failed.

**Cause.** `status.d` was not read, and a gap was narrowed only by its release.

**Fix.** Containers' `status.d` is read, and a gap does not bear on a question about the host's own path. A container's database may now take 16 MiB in all its files together.

**Test.** `a_containers_packages_are_listed_or_are_a_gap_in_its_release`, in `crates/tallyproof/tests/scanner/libraries.rs`.
