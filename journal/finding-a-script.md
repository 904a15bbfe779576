# Finding a script's file

## The problem

By the time that the kernel reports an `exec`, it has closed the script and opened the interpreter. The recorder looked for the script afterwards, through the process, and a brief one had gone by then. An entry with no hash makes its host fail every question about hashes for the period.

## Options

| Option | |
|---|---|
| Leave such entries out | That is the false no again, for just the scripts that droppers are. |
| An `fentry` probe of `security_bprm_check`, which sees each file of an `exec` | It would name the file exactly. It was written, and the development kernel refused to load it (`EPERM`), so it could not be tested and was dropped. It would still leave the race to read the file. |
| **Have the present probe tell where the script was called, and read it at once** | It asks nothing more of a kernel. It is not exact, so it must show that nothing on the way has changed. |

The probe adds the working directory, and the processes that have the same root and may outlive the script: its parent, and its container's first process. After a `chroot` it adds the way from the parent's root. It wakes the recorder, and a thread that does nothing else finds the file and hashes it.
The file, each link and each directory that may have been moved must be older than the start. A directory's new entries set both of its times, and a move only one. So someone who moves a directory and then writes in it, before the recorder runs, can pass off another file. They could as well run `sh x.sh`.

## A wrong guess

The first version allowed 2 ms between a start and a change. A new test then got only the hash of what was written *after* the run, from the old code too. `/proc/uptime` is in steps of 10 ms, and files are dated by a clock that was measured up to 4.7 ms behind.
The start is now read from the clocks themselves. A change within seven ticks before it counts as earlier only if the process is still running once the file has been read. Otherwise the entry is there with and without the hash.

## Figures

A real agent ran 20 scripts in each of seven ways, and dpkg installed and upgraded a package. The machine had 32 cores and a load of 80 to 150.

| Entries with no hash | Before, one run | After, five runs |
|---|--:|--:|
| `./x.sh` | 20 | 0 |
| `./x.py` | 6 | 0 |
| Through `chroot` | 19 | 0 |
| dpkg | 4 | 0, 0, 0, 0 and 1 |

Before the way through `chroot` was added, one run in four lost one of those, and one of dpkg's. dpkg moves or deletes a script a few milliseconds after it has run, so a recorder that waits that long for a processor loses it.

| The recorder's share of a core, from `scripts/recorder-cost` for 6 s | Before | After |
|---|--:|--:|
| 100 programs a second | 0.33% | 0.39% |
| 100 scripts a second | 0.8% | 3.8% |
| As many scripts as could start, about 320 a second | 2.0% | 7.5% |

The new recorder was a development build. Its memory stayed at 48 MB. The probes have been loaded only on Linux 7.3 since this change.
