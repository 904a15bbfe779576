# One hung file system stopped all hashes of programs

**State:** fixed

**Found by** a model testing the journal's leads.

**How it showed.** After one program on a file system that never answered, no later process had a `sha256`.

**Cause.** One thread hashed them all. The recorder had a copy of the same design.

**Fix.** Both use `facts/src/hasher.rs`. Another thread takes over from one that has read nothing for a second, up to two for a device and 32 in all. The recorder's look at running programs no longer waits for their file systems.

**Test.** `a_file_that_hangs_costs_only_itself_and_a_device_that_hangs_only_two_threads` in `crates/facts/src/hasher.rs`.

**Cost.** None.
