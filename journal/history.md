# History

A host knew only this moment: a beacon of 0.2 s every 10 s gave no match in 36 checks. An advisory asks about the last week. The current figures are in [docs/history.md](../docs/history.md#cost).

## Where events come from

Only eBPF was built. The others were weighed on paper, so they have no figures.

| Source | Gives | Why not |
|---|---|---|
| Process connector | a pid at each `exec` | The arguments must be read from `/proc`, which a program of 5 ms may have left. |
| Audit | arguments, and `connect` | Its rules and backlog are shared with `auditd`. It has no DNS. |
| fanotify | the file that ran | No arguments, and a mark for each file system. |
| conntrack, or a packet socket | flows, or DNS too | One socket for each network namespace, opened only after that appears. A brief container would be a silent hole. |
| osquery's event tables | all three, also on Windows | Its log does not say when the kernel's events were lost, so a no could not be backed. `seen` is missing there instead. |
| **eBPF** | all three, copied as they happen, with every loss counted | Needs Linux 5.8 with BTF. |

The probes are the `sched_process_exec` tracepoint and two `cgroup_skb` programs on the root cgroup, which every namespace's sockets pass. Kprobes were out: the development kernel has none, and they hang on the kernel's private function names.
`connect` hooks would be cheaper than a look at each packet, but miss a connection that was opened last month and still beacons.

`aya` loads them, since it needs no C library. The probes are C, since Rust's would need a nightly compiler. Their object file is committed, so cargo alone builds the project, and a test holds it to its source. `domain` parses DNS.

Events cannot say that a program started before the period and ran on into it. So `/proc` is also read every 20 s, which is where the margin of 30 s comes from.

## The record

- **One entry for each different thing,** and not for each event. 100 programs a second are 60 million events a week.
- **Only the latest gap is kept,** since every period ends now.
- **Files, and not a socket to the recorder.** A host must still match while its recorder is stopped, and the privileged part then takes no requests.
- **No database.** The reader is another user, with no right to write or lock, and always wants all of a list. A first frame and appended changes are 60 lines. Each frame says how far the record reaches, so a torn or damaged file is a gap with no further rule.
- **Read for each question.** With all its members, a packed connection is about 250 bytes, so a full list would be 50 MB in an idle agent. Only the members that the question can notice are packed. The evaluator and its rules for gaps did not change.
- **The largest family gives way.** Dropping the oldest would let anyone erase a week with a minute of junk, even if that showed as a gap.

## Wrong guesses

- *When the clock is set, only this boot's times need move.* The property test found that a step forward then ages the entries of earlier boots out of a period. Nobody can know which boot's clock was wrong, so those now move whichever way keeps them in.
- *A TCP segment that parses as a DNS message has been read.* A message sent without its length can have a second behind it. A test that splits a stream at every byte found the lost name.
- *A packet's address is the one that was called.* The hook runs after NAT, so behind a transparent proxy it is 127.0.0.1. The socket's own address is recorded too.
- *`"c2.example" in seen.domains` is harmless.* It was a no on every host, since entries are maps. It is now refused, with the right wording.

## Under systemd

The Debian package was installed in a Debian 12 machine under QEMU, with Linux 6.1 and systemd 252, and the whole host was recorded. `tallyproof-agent facts --test` ran as the agent's user.

| | Result |
|---|---|
| A brief program by path and hash, a connection under DNAT, a lookup from new user, pid and network namespaces | found, also after each boot |
| Every recorded process has a hash, on the first boot | yes |
| Installing the package again | the same recorder ran on |
| A hard reset | a gap, named as a loss of power |
| Two clean shutdowns and boots after that | no new gap |

## An hour, with real agents

Three recorders each had a control group of their own, and an agent in a fleet of three queriers and three relays. On the first, a program slept for 4 ms (7 ms with its start), a connection was held for 9.5 ms (13 ms with its handshake), and `getent` looked up a name.
The third's recorder was stopped for a minute, 15 minutes later. The agents started only for the questions.

| Asked after 60 min 19 s | First | Second | Third |
|---|---|---|---|
| The program by name and by hash, the connection, the name | match | no | failed |
| The same, after restarting the first's agent and recorder | match | no | failed |
| The program, in the last 30 minutes | no | no | no |

## What measuring changed

| | Before | After |
|---|--:|--:|
| The recorder was woken at each `exec`, to open the program in time. Now only a file's first 8 runs wake it | 1.42 and 1.43% of a core | 0.41, 0.38 and 0.40% |
| glibc kept a question's two large buffers. They now reserve more than it ever keeps | 38 MB in the agent afterwards | 15 MB |
| Among 500 programs, the entries that had lost their commands were the largest family, and were dropped. Commands now go first | a gap 3 hours old | none |

A host whose every program is a new file still pays the first figure, and the hashing. The probes added -0.4, 0.6 and 0.7 µs to a 5 µs round of one datagram over loopback, which is near the noise.

**A miss:** other questions cost an agent at most 10 ms, and one over 150,000 peers costs 11 times that, or 30 on a contended core. Nearly half is reading and packing, which the questions of a sweep could share. Addresses also go to text and back. Neither was tried.
