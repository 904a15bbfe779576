# An archive was opened only if its name said so

**State:** fixed

**Found by** a model testing hosts' verdicts on real packages, and a model reviewing the code.

**How it shows.** A jar behind a compiled launcher, in a file with no ending, as `bin/app` in a zip, or in a tar or `asar` archive gave a no.

**Cause.** Names chose the reader, and a program was read only as Go's.

**Fix.** First bytes choose it, on the disk and within archives alike. Tar, gzip and `asar` are read.

**Cost.** A first scan opens more files, and unpacks tar archives. [The decision](../every-reading-of-a-library.md) has the numbers.

**Test.** `an_archive_is_opened_whatever_its_name_and_whatever_comes_before_it`, in `crates/tallyproof/tests/scanner/libraries.rs`.
