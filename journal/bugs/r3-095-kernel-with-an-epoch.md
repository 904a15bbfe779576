# A kernel whose package has an epoch lost its release

**State:** fixed

**Found by** a model testing what one agent says about its host.

**How it shows.** On Raspberry Pi OS, `kernel_upstream` was 6.1.0.

**Cause.** The epoch was read as the release.

**Fix.** It is skipped.

**Cost.** Nothing.

**Test.** `the_upstream_release_is_found_where_each_distribution_keeps_it`, in `crates/facts/src/platform/linux/system.rs`.
