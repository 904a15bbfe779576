# 26. Any local user hides a file by renaming it all the time

**State:** partly fixed

**How it showed.** A file that was renamed every millisecond was `clean` in 20 scans of 20.

**Cause.** A name that had gone between the listing and the opening was taken for a deleted file.

**Fix.** The scanner lists a directory in one system call, and knows each file by its inode. If a name has gone, it lists the directory again, and after the walk it lists those that changed. If some still change, it watches all of them with inotify, and follows whatever moves until none of that has moved again. Something that is still ahead after 100 rounds makes the host `unreadable`. Path patterns and the host's own rules use the same code. So does an indicator with several plain paths, between which a file could go back and forth.

One rule covers every directory without a watch: **there must be one moment at which all of them were as they were last listed.** Those that change are listed again until they keep still together, and after 100 tries the host is `unreadable`. One directory may go on changing if the kernel lists it at one moment, since a move needs two. It may not if a path leads on through a link in it, or through a directory that was not entered.

- A time counts once it has been seen unchanged for a tick before the listing, so a file server's clock may be wrong.
- A network or FUSE file system gets no watch, which would miss other clients. Its times are fetched past the cache. In case its server keeps none, its directories are then searched up to 20 times more, and a name that goes while the times stay is a gap.
- On Windows an owner can set times back, so the changes that Windows reports count too. Beyond 512 directories, or where a watch is refused, a tree that holds them is watched.
- Where listings give no inodes, a file was known by its name, which another could take. It is now known by both.

Earlier attempts went to names that a file had since left, and never caught up with a mail queue, or entered every new directory that was renamed. Waiting for 2 s of stillness would have failed most hosts.

**Test.** In `crates/tallyproof/tests/scanner.rs`: `a_file_that_is_renamed_all_the_time_is_never_clean`, `a_file_that_is_moved_where_no_moves_are_reported_is_never_clean` (no instance, one watch, and FUSE changed from behind), `a_file_that_goes_back_and_forth_between_two_of_an_indicators_paths_is_never_clean`, `a_link_or_directory_that_is_renamed_back_and_forth_without_a_watch_hides_nothing` and `a_directory_that_never_keeps_still_is_clean_even_without_a_watch`. In `crates/indicators/src/scanner/walk.rs`: `a_file_that_always_keeps_ahead_of_the_walk_is_a_gap`, `a_file_that_is_ever_listed_is_not_passed_over_where_directories_keep_no_times` and their neighbours. In `names.rs` beside it: `a_file_that_dodges_the_first_listings_is_found_where_directories_keep_no_times`. The tests in `crates/indicators/src/platform/cover.rs` check what Windows is asked to watch. What is left has tests of the smaller claim, that such a file is read once it stays: `a_file_that_is_deleted_and_written_again_elsewhere_is_read_once_it_stays` and `a_file_that_dodges_listings_is_read_once_it_stays_where_directories_keep_no_times`.

The suite runs on Linux alone, so Windows was tried by hand under Wine. A file that moved every millisecond was `clean` in 8 scans of 16 before, and in 10 of 16 if it also set times back. Afterwards none of 4 was, in either case. Beyond 512 directories such a file was `clean` in 2 scans of 30 before, and in none of 26 afterwards, which is too few to prove much. A first attempt had every directory listed again when a tree was added, and left a busy host `unreadable` in 1 scan of 3. On FUSE with its times set back, it was `clean` in 8 scans of 100 by path and 59 by hash before, and in none afterwards. Real Windows, NFS and SMB have not been tried.

**Cost.** Three more system calls for each directory in a scan, and each directory of a network file system is listed up to 25 times, of which the last 20 stop after 3 s. Without watches, three directories that each changed 10 times a second stayed `clean`. At 50 times they did on a local disk, and in half of the scans on FUSE. A mail queue at full speed is `unreadable` there, and so is one directory at full speed on FUSE. The Windows agent depends on `notify`, whose licence is CC0.

**Checked.** A search for a path that lost events in every round, as it does with little CPU beside a busy directory, went on for 100 rounds and ended `unreadable`. It now ends as soon as the times allow: `a_file_that_is_renamed_all_the_time_is_no_gap_for_a_path_that_it_never_has`. Movers between watched and unwatched directories, under a flood of events, and within one busy directory were found in all 52 scans. Without watches, 3,000 directories with 60 changes a second were clean in 3 scans of 4 on an overloaded machine, and `unreadable` in the other. Late notifications on Windows were not tried.

Somebody else then attacked that mend, and the rule for one busy directory. Without watches, a link or directory that was renamed back and forth could be away just while it was followed: 2 scans of 300 were `clean`, and 6 of 40 with a long path. That is mended, and the link was then found in 600 scans of 600.

A third check saw the tests for Windows' watches and for a file server's further passes fail without their fixes. Nothing tested that a name which goes while the times stay is a gap, and now a case does. A time forger on FUSE was never `clean` in 40 scans. Quiet and busy overlayfs, tmpfs and FUSE stayed `clean`, but a quiet scan of 400 directories on FUSE took about 3 s longer. A search by path on such a server has been tried only by hand.

**Why no fix is possible.** Take a program that deletes its file whenever the scanner comes near, and writes it again elsewhere. Take another that does just the same with a harmless temporary file. The scanner can open neither, and the kernel reports the same for both, so it must clear both hosts or neither. The second is any busy `/tmp`. A new hard link is reported just as a new file is. A file that goes from one new directory to the next before either can be watched leaves only the events of temporary directories. Watching a whole file system needs privileges that the agent does not have.

Without watches the same choice goes the other way, since a move and a temporary file change two directories' times alike. But take a file server that keeps no times, and a file that leaves each directory just before it is listed. Every reply to the scanner is the same as from a quiet server without that file, so it must clear both or no file server at all. A file that moves blindly escapes each further pass only by luck, but a large or slow server has time for few passes.

**Still open.** A running program that watches the scanner can hide a file by deleting it and putting it back elsewhere, or by moving it through directories that it makes during the scan. On a file server that does not keep directories' change times, it need only move the file before each listing, and on a large or slow one a file that moves all the time may escape by luck.
