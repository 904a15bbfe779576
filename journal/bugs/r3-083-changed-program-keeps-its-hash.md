# A program that was changed through a memory map kept its old hash

**State:** fixed

**Found by** a model testing published advisories.

**How it showed.** A program on tmpfs was changed after its first run, and its next run was recorded with the first hash.

**Cause.** The recorder and `processes` trusted the ctime everywhere.

**Fix.** `indicators/src/stamps.rs` has the one rule for them and the scanner. Where a write may not show, a hash holds only while the program runs, since nobody can write to it meanwhile.

**Test.** `a_program_that_was_changed_through_a_memory_map_gets_its_new_hash` in `crates/recorder/tests/kernel/hashes.rs`. Its namesake in `crates/facts/tests/changed_programs.rs`.

**Cost.** Such a program is read at each start. If it ends before that, it also keeps an entry with no hash, so the host fails questions about other hashes in that period.

**On an overlay.** The same happened where an overlay's upper layer is in memory. An overlay passes `statx` on to the layer, so a file is now doubted if that tells no more than it does of a file in memory: `so_does_one_on_an_overlay_whose_upper_layer_is_in_memory`. Layers on ext4 stay trusted. A layer on a file system that tells as little, such as XFS on Linux 6.0, has the cost above.

**Still open.** On Windows an owner can set every time of a file, so a program that is replaced with its size and times kept keeps its hash. See [K16](r3-k16-locked-or-backdated-file-on-windows.md).
