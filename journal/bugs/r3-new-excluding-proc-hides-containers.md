# Excluding `/proc` hid every container's own files

**State:** fixed

**Found by** a model testing clients and connectors.

**How it showed.** With `exclude = ["/proc"]`, a host said a certain `clean` for a hash that was in a container's `/dev/shm`. `/proc/*` and a relative `root` did the same.

**Cause.** The scanner enters a container through `/proc/PID/root`, and held that path against the patterns.

**Fix.** A container's file is judged only by its names inside the container.

**Test.** `a_file_system_that_only_a_container_has_is_hashed`, in `crates/tallyproof/tests/scanner/mounts.rs`. `the_kernels_links_exclude_nothing`, in `exclusions.rs` there, shows that such patterns hide none of the host's files either.

**Cost.** `/proc/*/root/keys` no longer excludes a container's `/keys`. `/keys` does, and `running_programs = false` leaves containers out altogether.
