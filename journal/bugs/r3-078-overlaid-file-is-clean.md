# A file in an overlaid directory was clean

**State:** fixed

**Found by** a model testing what one agent says.

**How it showed.** With an overlay on its own lower directory, as systemd-sysext has on `/usr`, a file's hash was `clean`.

**Cause.** Every overlay was left out, in the belief that its layers are reached elsewhere.

**Fix.** It is left out only if each layer's path leads to a local file system, and those have every name at its top.

**Test.** `an_overlay_is_hashed_unless_its_layers_are_reached_elsewhere` in `crates/tallyproof/tests/scanner/mounts.rs`.

**Cost.** Such an overlay's files are read again in each scan's spare time, as those in memory are.

**Checked.** Another model found that an excluded layer with a relative path was then read. On a host with any `exclude`, such an overlay is now a gap unless its layers are found. See [what a scan did not read](../what-a-scan-did-not-read.md).
