# One small archive, or many small files, ended every scan for libraries

**State:** fixed

**Found by** a model testing the changes to libraries, containers and keys.

**How it shows.** A tar.gz of 122 KB or an `asar` of 219 KB, with a very long name in it, took the scanner past its memory. So did 5 million files with no ending. The host then had no `libraries` at all.

**Cause.** Nothing bounded a tar's headers, an `asar`'s paths and nodes, or the index, which kept about 100 bytes for each file that held nothing.

**Fix.** Headers may take 1 MiB, and a tree is refused before it outgrows the memory for archives. The index keeps little for a file that holds nothing. Past about 2.7 million files it leaves out those that are not named as an archive and are not executable, so each scan reads their start again.

**Test.** `an_archive_of_endless_names_does_not_end_the_scan`, in `crates/tallyproof/tests/scanner/libraries.rs`. The millions of files were tried by hand, and have no test.
