# On Windows, a locked or backdated file is clean outside `paths`

**State:** partly fixed, and not run on real Windows

**Found by** reading the code.

**How it shows.** A hash indicator passes over a file that a program keeps locked. It also trusts the stored hash of one that was overwritten with its size and times kept.

**Cause.** Every healthy host has locked files, such as the registry's hives and browsers' databases, and an attacker can name a file as those are named. An owner can set all of a file's times.

**Fix.** A locked file is a gap unless it is at one of the places where Windows keeps its own, and a stored hash holds only while the change journal's number for the file does. See [what a scan did not read](../what-a-scan-did-not-read.md#windows).

**Still open.** Windows' own locked files are not read. A process's `sha256` still goes by size and time.
