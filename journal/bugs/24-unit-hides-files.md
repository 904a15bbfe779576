# 24. The packaged unit hides kernel modules and `/dev`

**State:** fixed

**How it showed.** An indicator for a path under `/usr/lib/modules` or `/dev` was `clean` in the packaged agent, and found from a shell.

**Cause.** `ProtectKernelModules` and `PrivateDevices` mount other directories there.

**Fix.** Both are dropped. `DevicePolicy=closed` and the system call filter keep devices and modules out of reach. A directory that systemd masks, as `InaccessiblePaths` does, is now `unreadable`. This was tried with the same mounts, and not under systemd.

**Test.** `the_agents_unit_hides_none_of_the_hosts_files_from_it` in `crates/tallyproof/tests/sample_configs.rs`, and `a_directory_that_the_sandbox_hides_is_not_clean_and_a_bind_mount_is_searched` in `scanner.rs` beside it.

**Cost.** None.

**Checked.** The unit's other settings were read for mounts that hide files, and the reproduction was run again. Nothing was found. It has still not run under systemd.
