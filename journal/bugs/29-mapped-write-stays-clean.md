# 29. A file that was changed through a memory map stays clean

**State:** fixed

**How it showed.** After two `host scan`s, a file in `/dev/shm` that had become malware was still `clean`.

**Cause.** A file was skipped for as long as its ctime stood, and a write to a page that is already dirty leaves that alone.

**Fix.** A stamp lasts only on file systems where every write to a clean page changes the ctime, and a recent file is synced before it is read. Elsewhere a stamp only holds the time of the reading. Each scan ends by reading those files again, oldest first, and `clean` is as old as the oldest that it had no time for. So a large host still finishes.

**Test.** `a_write_through_a_memory_map_is_found_by_the_very_next_scan` in `crates/tallyproof/tests/fleet/indicators.rs`. It needs eight files found in one scan, so luck cannot pass it.

**Cost.** Files in memory, on overlays and on network file systems are read in every scan. A file that changed in the last hour is synced. A stamp takes 20 bytes, where it took 16.

**Checked.** The change was read, and the reproduction was run again. Nothing was found.
