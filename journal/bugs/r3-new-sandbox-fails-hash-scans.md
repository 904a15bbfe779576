# One sandbox cost its host every hash verdict

**State:** fixed, from Linux 5.8

**Found by** a model testing clients and connectors.

**How it showed.** While a sandbox ran with a file bound in, as every Flatpak has `/.flatpak-info`, each hash scan ended `unreadable`. `9816bd34` hashed no containers, and said `clean`.

**Cause.** The bound file has another inode than its directory lists. That is allowed at a mount point, but only the scanner's own mounts were known, so it passed for a file that is renamed all the time.

**Fix.** The kernel is asked whether the path is a mount's root. The test then showed a false `clean`: a file that was bound and then deleted counted as reached under its old name. It is now read where it is bound. One that was deleted from a file system of the host's own is still taken for gone.

**Test.** `a_file_that_a_sandbox_has_bound_over_another_is_no_gap_and_is_hashed`, in `crates/tallyproof/tests/scanner/mounts.rs`.

**Cost.** None. Older kernels do not say, so such a host is still `unreadable` there.
