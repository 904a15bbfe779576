# 26. Any local user hides a file by renaming it all the time

**State:** partly fixed

**How it showed.** A file that was renamed every millisecond was `clean` in 20 scans of 20.

**Cause.** A name that had gone between the listing and the opening was taken for a deleted file.

**Fix.** The scanner lists a directory in one system call, and knows each file by its inode. If a name has gone, or leads to another file, it lists the directory again. An inode that escapes 100 listings in a row, or from six directories in turn, makes the host `unreadable`, and one that is simply deleted does not. After the walk, directories that changed are listed again, up to 32 times. Path patterns and the host's own rules use the same code.

That alone let a program move a file away just before each listing, and waiting until nothing changes would never clear a busy `/tmp`. So if directories still change, the scanner watches all of them with inotify, lists those once more, and follows whatever moved meanwhile from name to name. It stops when none of that has moved again. Something that is still ahead after 100 rounds makes the host `unreadable`.

A real program that watched the scanner was `clean` in 2 scans of 8 before, and found in all 8 after. Atomic writes, mail queues, rotations and temporary directories at full speed stay `clean`. The first version also went to names that a file had since left, and never caught up with a mail queue. The second entered every new directory that was renamed, and gave up on a program that publishes them at full speed.

**Test.** `a_file_that_is_renamed_all_the_time_is_never_clean` and `the_files_that_the_kernel_makes_up_are_not_searched` in `crates/tallyproof/tests/scanner.rs`. In `crates/indicators/src/scanner/walk.rs`: `a_file_that_is_always_moved_out_of_the_way_of_a_listing_is_not_passed_over`, `a_file_that_always_keeps_ahead_of_the_walk_is_a_gap` and the three about files that escape or are renamed. What is left: `a_file_that_is_always_deleted_and_written_again_elsewhere_is_not_passed_over`, which is expected to fail.

**Cost.** One more look at each directory in a scan. On a busy host there are up to ten, and an inotify watch on each for a moment. A busy directory of 100,000 files took 4.5 s of CPU before the watches, and a quiet one 1 s.

**Why no fix is possible.** Take a program that deletes its file whenever the scanner comes near, and writes it again elsewhere. Take another that does just the same with a harmless temporary file. The scanner can open neither, and the kernel reports the same for both, so it must clear both hosts or neither. The second is any busy `/tmp`. A new hard link is reported just as a new file is. A file that goes from one new directory to the next before either can be watched leaves only the events of temporary directories. Watching a whole file system, or holding back a deletion, needs privileges that the agent does not have.

**Checked.** A path like `/opt/*/kworker` was often `clean` while the file went from one directory to another. It now follows moves too: `a_path_that_is_moved_all_the_time_among_directories_that_a_star_stands_for_is_never_clean`. A scan could also take every watch of its user, and passed over the directories that got none. It now takes half at most, and lists again until no directory without a watch has changed, or else says `unreadable`: `a_file_is_not_passed_over_where_there_are_too_few_watches`. The five busy workloads stay `clean`, for paths too. Windows and NFS had no attempt, since neither was at hand to test on. Checking a share by its times would not do, as a client caches them.

**Still open.** A running program that watches the scanner can hide a file by deleting it and putting it back elsewhere, or by moving it through directories that it makes during the scan. Any move will do on Windows, from another client of a network file system, where the agent can get no inotify instance, and against a path with `*` in directories that cannot be watched. Those four have had no attempt.
