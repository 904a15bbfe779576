# A new image's program got the old one's hash

**State:** fixed

**Found by** a model testing published advisories.

**How it showed.** A partition got a new SquashFS image with fixed times, and a program of the same size was recorded with the old hash.

**Cause.** Device, inode, size and ctime were all the same.

**Fix.** A ctime in whole seconds came with an image, so the stamp then has a number for the mounting too. The recorder keeps such a hash while that is the same, or while its own mounts have not changed.

**Test.** `a_new_images_program_gets_its_own_hash` in `crates/recorder/tests/kernel/hashes.rs`.

**Cost.** Before Linux 6.8 a mount's ID is used again, so any change of mounts drops such hashes. See [what a scan did not read](../what-a-scan-did-not-read.md).
