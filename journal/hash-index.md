# Hashes cover every local disk, from one index

## The problem

A host with the very file in `/usr/lib` or `/home` said `clean`, because scans read six directories. So did a host whose implant had deleted its own file and still ran.
The narrow paths exist because a YARA rule can read a file a bit at a time. A hash can only confirm a guess at a whole file, so it needs no such limit.

## The options

Only those in bold were built. The others were reasoned about.

| To cover the disk | |
|---|---|
| Widen `paths`, and keep each indicator's list of cleared files | Every new indicator would read the whole disk: 40 s of CPU and 8 GB each, on the host below. |
| Follow changes with fanotify | No walk at all. But it needs `CAP_SYS_ADMIN` and a process that never stops, and lost events need the walk anyway. |
| Keep whole digests | 68 bytes a file more, to save reading a file that matches. |
| **Keep four bytes of each digest, and read the files that fit** | With 4,000 hashes and 200,000 files, one scan in five reads one file for nothing. A match always rests on a fresh reading. |

| To store it | |
|---|---|
| Write it whole after each scan, as the cleared files are | 6.7 MB every ten minutes is a gigabyte a day, on a till's flash. |
| **Append records, each with a checksum** | 32 bytes when nothing has changed. A record that is out of date can only cause a walk, and a damaged one a reading. |

An indicator's first scan always walks, and so does one that an analyst asks for. Others take a walk that another indicator made in the last five minutes, and their verdict is as old as that walk.

## What it costs

The scanner's own process was given its job directly, and measured by `wait4` and `/proc/PID/io`. The host was a Debian `/usr` and a folder of crates: 209,283 files, 8.2 GB, ext4. It was a test build, with optimised dependencies, on four busy cores of an AMD EPYC. The list had 4,000 SHA-256.

| Scan | CPU | Read | Index grew by | Memory |
|---|--:|--:|--:|--:|
| First | 40.2 s | 7,945 MB | 6.7 MB | 38 MB |
| Second | 3.3 s | 144 MB | 34 KB | 38 MB |
| Third to fifth | 2.9 to 3.1 s | 9 to 14 MB | 32 bytes | 38 MB |
| On another indicator's walk | 0.08 s | 7 MB | 0 | 19 MB |
| A new SHA-1 that matches | 2.9 s | 13 MB | 0 | 36 MB |
| The first MD5 | 7.0 s | 1,596 MB | 448 bytes | 36 MB |

The second scan read again about a thousand files that were being installed during the first. The first MD5 read the files above 64 MiB, which are hashed only in the ways that have been asked for.
6.7 MB of each reading is the index. Two thirds of a steady scan is in the kernel, for a `stat` of each file and several calls for each directory. That was not tuned. These runs had three processes to look at, where a real host has hundreds.

## Running programs

They are read through `/proc`, before and after the walk. That needs `CAP_SYS_PTRACE`, and `CAP_CHECKPOINT_RESTORE` for deleted libraries. Without privileges a host could never be `clean` of a hash, so the packaged unit now has them, and filters out the calls that would change another process.
The price is that whoever takes over the agent can read every file and all memory. A separate privileged unit for the scanner would keep that from the process that faces the network. It was not built.

Two guesses were wrong. Root cannot always read every process: a sandbox hid process 1, which would have kept its host from ever being clean. And following `exe` is not enough: a shell script that deletes itself is only an open file of its shell.

## What is left

- A file that changes before every scan is read in every scan, and one that cannot be hashed in five minutes keeps its host `too_large`. No sound shortcut was found, since an indicator does not give its file's size.
- Windows trusts sizes and times outside `paths`. Its change journal would be sound, but no safe binding for one file's entry was found, and there was no NTFS to try one on.
- ZFS and bcachefs are taken to show every write in a file's ctime, and that was not tried.
