# On Windows, a locked or backdated file is clean outside `paths`

**State:** open. No fix has been tried, and it has no test, since the suite runs only on Linux.

**Found by** reading the code.

**How it shows.** A hash indicator passes over a file that a program keeps locked. It also trusts the stored hash of one that was overwritten with its size and times kept.

**Cause.** Every healthy host has locked files, such as the registry's hives and browsers' databases, and an attacker can name a file as those are named. An owner can set all of a file's times.

**A fix to try.** Read locked files from a shadow copy, and go by the NTFS change journal. Both need real Windows to test.

**Cost.** Counting every locked file as a gap would leave no Windows host `clean`.
