# Libraries in some tar archives were denied

**State:** fixed

**Found by** a model testing the changes to libraries, containers and keys.

**How it shows.** A jar was missed, with no gap, in the oldest form of tar, after a label, in joined archives, and in any archive if its name had `.so.` in it. In a tar of two unpacked programs, the mended one hid the other.

**Cause.** A tar was known only by `ustar`, and read to its first zeros. One `pom.properties` spoke for a whole archive.

**Fix.** A header's checksum marks a tar too, and reading goes on past zeros. An archive's ending wins over `.so.`. A declaration covers only the classes in its own folder, as on a disk.

**Test.** `every_form_of_tar_is_read_to_its_end_and_each_program_in_it_speaks_for_itself`, in `crates/tallyproof/tests/scanner/libraries.rs`.
