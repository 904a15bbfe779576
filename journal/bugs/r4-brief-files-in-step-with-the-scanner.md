# Brief files that shared an inode made a scan unreadable

**State:** fixed

**Found by** a run of CI, in which `a_directory_that_never_keeps_still_is_clean_even_without_a_watch` failed once. It then passed 220 times, so the cause below is inferred.

**How it showed.** A directory in which a file was made and deleted without pause gave `cannot read`, within 0.7 s.

**Cause.** Only one rule can give that so quickly on a local disk: the same inode escapes 100 listings in a row. ext4 gives each new file the inode of the last, and the writer waits for the lock that a listing holds, so the two can fall into step. A small program that did only those system calls had runs of 48 and 65 on two cores, in 8 s each.

**Fix.** From the ninth listing on, the scanner first pauses for 0.2 ms. With a pause the small program's longest runs were 14 and 15.

**Cost.** A file that really is renamed all the time takes about 20 ms longer to give up on, in each pass.

**Test.** `brief_files_that_take_one_inode_in_step_with_the_listings_are_no_gap`.
