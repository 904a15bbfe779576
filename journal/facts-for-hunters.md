# Programs, sockets' owners, users and autostarts

**Problem.** A hunter stacks what is rare across a fleet, and a process's name is the one thing that its author chooses freely. The facts that are harder to fake cost more to read, and an idle agent already used most of its 0.1% of a core.
The options below were weighed and not built, so only the chosen design has figures.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Who hashes a program? | A thread of its own, once for each inode and change time. A reading waits 0.3 s for it. | The reader itself: one large file, or a user's FUSE mount, would make all of `processes` stale. The scanner's index of hashes: it exists only while a hash is published. |
| What if the process ends first? | The reader holds the file with `O_PATH`, which asks nothing of its file system. | Opening it later: every short process would make its host fail a search. |
| A file is deleted while its process sleeps. | One `readlink` a reading for each different program. | One for each process, which undoes the gain of skipping sleepers. None, which denies a deleted program for as long as it sleeps. |
| Where does a socket's owner go? | A new fact, `sockets`, read every 30 s. | In `listeners`, which may be 5 s old: the open files of every busy process would be listed every 3 s. |
| Which owner? | Every holder. | One `pid`: a reverse shell shares its socket with whatever started it, and systemd holds those of its services, so `name == "bash"` would be a wrong no. |
| Which units? | Every file, overridden or not. | Asking systemd: it needs a D-Bus client in each agent, and lists nothing of users who are signed out. |
| A `program` beside an autostart's sensitive `command`? | No. | Its first word can be `PASSWORD=...`, and `cd / && x` would deny `x`. |
| Run keys of users who are signed out? | An item with no `command`. | A gap, which nearly every Windows host would have, and which would spoil searches of services. Silence, which is a wrong no. |

## What it costs

`scripts/idle-agent DIR 300 120`, with release builds of the agent, side by side on three cores of a machine that was compiling.

| Agent | Share of a core | Most memory |
|---|---|---|
| `23f36eb5` | 0.104%, 0.100%, 0.102% | 12.2 MB |
| With these facts, and with the sockets of other network namespaces | 0.182% | 16.4 MB |
| The same, with one shared list of processes | 0.137%, 0.142% | 16.6 MB |
| That among 3,000 processes, for 90 s | 0.555% | 25.7 MB |

The guess was that the new facts would be the cost. By thread, of 94 ms more in two minutes, they took about 31: 17 for sockets' owners, 9 for programs, and 5 for users and autostarts.
55 went on the listeners' search for namespaces, which listed `/proc` and read every CPU clock a second time. So the readers now wake on one beat, and share a list for 30 ms.

With the script's own 300 s, side by side, while that machine still compiled and ran tests, one run each:

| Agent | Share of a core | Most memory |
|---|---|---|
| `23f36eb5`, release build | 0.071% | 12.4 MB |
| Now, release build | 0.099% | 17.0 MB |
| Now, `dist` build, which is packaged and which `.ci/release` measures | 0.095% | 15.0 MB |

`perf` puts 70% of the time in the kernel: about 30% of the whole lists `/proc`, and 14% reads CPU clocks. No function of ours has over 2%.
So only fewer listings would give much more room, and none of these ways was built. A beat of 4 s would leave under 0.9 s before processes go stale.
The kernel's count of forks saves nothing on a host where anything forks. A namespace's last pid proves nothing, since pids go round.

**Left.** The agent costs a third more than `23f36eb5`. It is barely within the script's limit, and was over it in the shorter runs above. A file system that never answers stops all later hashes, and hosts then fail such searches. The Windows readers have been compiled, and never run. The lab's generated hosts lack these facts, since any list in each of 400,000 hosts would change what every benchmark measures.

## More ways to start

A tester's units and scripts found what `autostarts` denied. It now lists a script's `#!` line (so the test of crontabs expects it), where a link to a compiled program leads, the files that `pam_env`'s rules name, files under `%L`, `%D` and `%Y`, and a directory of drop-ins under each of its names. `enabled` follows `OnFailure`, `OnSuccess`, `Sockets`, `Slice`, mounts, slices and names with specifiers. A specifier that the file's name does not settle fits any text, which errs towards `enabled`. A quoted value's later lines are joined only for variables that are acted on: any other may be a secret. Of those, each later line that names a file is an item by itself. A line of a private key can start with a slash, so beside a long line of base64, one that has only those letters must name a file that exists.
