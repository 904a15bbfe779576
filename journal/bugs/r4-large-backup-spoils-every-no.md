# A large backup keeps its host from denying any library

**State:** fixed

**Found by** a model testing the search for libraries.

**How it showed.** A tar.gz with a ZIP of 140 MiB of photos, or a tar of one dump of 5 GiB, is a gap in all four ecosystems until it is excluded. The test shows the first, with a lower limit of memory.

**Cause.** `Opener::nested` gives up on a ZIP that does not fit in memory, whatever its members' names. `archives/tar.rs` counts the members that it skips toward its 4 GiB.

**Fix.** A ZIP that does not fit is read in order, by the header before each member. A plain tar's members are passed by seeking. The limit of 4 GiB is now one of CPU time, a third of a scan's, since decoders differ tenfold in speed and a file that outlasts a scan would keep the rest of the disk from ever being read.

**Test.** `a_large_backup_is_read_to_its_end_and_spoils_no_answer`.

**Cost.** A file that is made to unpack without end takes 25 s of CPU, once. A packed backup that takes longer than that is still a gap.
