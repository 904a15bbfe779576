# A Windows file's alternate data streams are not read

**State:** not a bug

**How it showed.** By reading the code: a host whose only match is in a stream such as `notes.txt:evil.exe` would be `clean`. It was not tried, since no NTFS was at hand.

**Cause.** The scanner reads each file's contents, which on NTFS is its unnamed stream, and matches patterns against the names that a directory lists. That is what the documents promised: rules and hashes are tried on the files under `paths`. A file's hash is that of its contents, and YARA reads no more of a file that it is given. A named stream is attached to a file as an extended attribute is on Linux, and those are not read either.

**Fix.** None. An intruder can use such a stream, so `docs/windows.md` now says that they are not read.

**Test.** None.

**Cost.** None.
