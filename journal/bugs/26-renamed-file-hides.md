# 26. Any local user hides a file by renaming it all the time

**State:** partly fixed

**How it showed.** A file that was renamed every millisecond was `clean` in 20 scans of 20.

**Cause.** A name that had gone between the listing and the opening was taken for a deleted file.

**Fix.** The scanner lists a directory in one system call, and knows each file by its inode. If a name has gone, or leads to another file, it lists the directory again. An inode that escapes 100 listings in a row, or from six directories in turn, makes the host `unreadable`, and one that is simply deleted does not. After the walk, directories that changed are listed again, up to 32 times, for files that were moved into them. Path patterns and the host's own rules use the same code. Waiting until nothing changes would close the rest, but a busy `/tmp` would then never be clean.

**Test.** `a_file_that_is_renamed_all_the_time_is_never_clean` in `crates/tallyproof/tests/scanner.rs`, and `a_file_that_is_moved_just_before_it_is_opened_is_still_read` and `a_file_that_always_escapes_is_a_gap_and_one_that_is_deleted_is_not` in `crates/indicators/src/scanner/walk.rs`. What is left: `a_file_that_is_always_moved_out_of_the_way_of_a_listing_is_not_passed_over`, which is expected to fail.

**Cost.** One more look at each directory in a scan, and up to eight on a busy host, where those that keep changing are also listed 32 times.

**Checked.** With a quarter of a core, scans stayed `clean` among temporary directories, lock files and queues that came and went, on ext4 and on an overlay. A busy directory of 100,000 files took 4.5 s of CPU, and a quiet one 1 s. A file that fled among 50 directories was found in 8 scans of 8. No test showed any more that a scan passes over `/proc`, so `the_files_that_the_kernel_makes_up_are_not_searched` does.

**Still open.** A running program that watches the scanner can hide a file from it, by moving the file to another directory just before each listing. On Windows and on network file systems, files are followed by name alone.
