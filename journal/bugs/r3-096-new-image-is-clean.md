# A new image was clean by the old one's stamps

**State:** fixed

**Found by** a model testing what one agent says.

**How it showed.** After a partition got a new SquashFS image with fixed times, changed files of the same size stayed `clean`.

**Cause.** Nothing in a stamp told two images apart.

**Fix.** The stamp of a file whose ctime is in whole seconds has the boot's ID and the mount's unique ID. That covers images of ext4 too.

**Test.** `a_new_image_with_the_old_ones_times_is_read_again` in `crates/tallyproof/tests/scanner/mounts.rs`.

**Cost.** Such files are read again after each boot or mount, and after a restart of the packaged agent, whose sandbox has mounts of its own. Other saved stamps stay good. Before Linux 6.8 the mount's ID is not unique, and a device that is rewritten within one boot may still pass for the same.
