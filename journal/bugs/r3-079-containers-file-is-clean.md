# A file in a container's memory was clean

**State:** fixed

**Found by** a model testing what one agent says.

**How it showed.** A script on a tmpfs that only its own mount namespace had was `clean` by its hash.

**Cause.** Only the agent's own mounts were walked.

**Fix.** Each other namespace's local file systems are walked through `/proc/PID/root`, unless the agent has their device too. `exclude` applies to the paths inside. If the process ends meanwhile, [another leads there](r3-new-replaced-container-fails-the-scan.md).

**Test.** `a_file_system_that_only_a_container_has_is_hashed` in `crates/tallyproof/tests/scanner/mounts.rs`.

**Cost.** Two system calls for each process, and a table of mounts for each namespace, in each scan. A small idle host with five containers stayed `clean`, for 0.3 s of CPU as before.
