# A wiped program got another hash

**State:** fixed

**Found by** a model testing published advisories.

**How it showed.** A program was overwritten, given its old mtime and deleted while it waited to be hashed. It was recorded with the hash of the new bytes alone.

**Cause.** For a deleted file the recorder trusted the mtime, which its owner can set.

**Fix.** A deleted file's hash is certain only if its process outlived the reading. Otherwise the run is recorded both with the hash and without, so it matches that hash and fails any other.

**Test.** `a_program_that_may_have_changed_before_it_was_read_also_stays_without_a_hash` in `crates/recorder/tests/kernel/hashes.rs`.

**Cost.** A program that ended and was merely deleted before it was read fails those questions too.
