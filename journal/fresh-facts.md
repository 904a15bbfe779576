# Fresh facts, with a true bound on their age

Agents read processes and ports every 3 s, describing a process again only if its CPU clock has moved, and asking
`sock_diag` for the sockets. Each fact has one greatest age for the whole fleet, which agents enforce just before they
use it and queriers report as `facts_age_s`.

## The problem

At round 1 a running process was "VERIFIED No host matches" for 215 s, and a new port for 37 s. We had slowed the listings
to keep an idle agent under 0.1% of a core ([host-facts.md](host-facts.md)), and the answer did not say so. The target is 5 s, among 3,000
processes, for under 1% of a core. With a reading every 3 s, that allows 30 ms for each.

The four tests in `crates/tallyproof/tests/fleet/fresh_facts.rs` were copied onto round 1 (`511407e`) and run there. All four failed:

| Test | At round 1 |
|---|---|
| A process that is 5 s old is not denied | `verified`, `exact`, 0 |
| A port that is 5 s old is not denied | `verified`, `exact`, 0 |
| An agent that wakes to a waiting question does not answer from old facts | `verified`, `exact`, 0 |
| An answer gives the greatest age of its facts | no such field |

## Reading cheaply

CPU time for one reading, from a throwaway C program: the mean of five, among 3,000 sleeping processes, on a shared 32-core machine at a load average of 30.

| Processes | ms | |
|---|--:|---|
| List `/proc`, and open `status` and `cmdline` of each, as before | 107 | 3.6% of a core |
| List, and open only `stat` | 50 | misses a new user or command |
| List, and open only `schedstat`, to see who has run | 32 | opening any file is the cost |
| List, and describe only new pids | 5 | misses `exec`: a shell that has forked stays a shell |
| **List, and read each CPU clock** | **9** | and 0.034 for each process that has run |

A process cannot change its name, command or user without running, and anyone may read its CPU clock with one system call. Its
parent can change while it sleeps, so we also describe it again when the parent has gone or is a zombie.

The proc connector costs nothing on a quiet host, but it took 18 µs an event, and this machine was making 1,300 a second: 2.4% of a core
before reading any file. It does not report a rewritten command line, and a scan is still needed when its queue overruns.

| Sockets | ms, no connections | ms, 5,000 |
|---|--:|--:|
| `/proc/net/{tcp,udp}{,6}`, as before | 30 | 64 |
| Only the start of the TCP tables, where the listeners are | 15 | 10 |
| **`sock_diag`, for listeners only** | **0.5** | **0.4** |

**Wrong guess:** that sockets were the cheap half. Each read of `/proc/net/tcp` walks the kernel's whole table of connections, even when it is empty.
We keep that way for when netlink is refused or a protocol's module is missing.

## The whole agent

    cargo build --release && scripts/idle-agent target/release 3000 120 300

One run of 120 s each, at load averages of up to 270. A busy process wakes every second. The wait is the longest of ten, from starting a
program to an answer that counts both it and its port. Each program starts just after the last was seen, which is the worst moment.

| Processes | Busy | Share of a core | Wait | Peak memory |
|--:|--:|--:|--:|--:|
| 3,000, at round 1 | 0 | 0.08% | gave up at 30 s | 16.7 MB |
| 300 | 0 | 0.10% | 3.4 s | 18.6 MB |
| 3,000 | 0 | **0.41%** | **3.3 s** | 21.4 MB |
| 3,000 | 300 | 0.78% | 3.3 s | 21.3 MB |
| 3,000 | 3,000 | **3.9%** | 3.3 s | 21.3 MB |

**Misses.** The cost passes 1% once about 500 of 3,000 processes run in every 3 s. We pay it, because slowing down is what made answers wrong. An agent
that is not in the pid namespace of the `/proc` that it reads cannot use the clocks, and always pays it. The `--release` build is
over 20 MB among 3,000 processes. That figure moves by megabytes with how the program reached the page cache: round 1 measured 19.9 MB for the first row.
The packaged build (`--profile dist`) took 13.6 MB and 0.42% among 3,000 processes, and 11.4 MB and 0.106% among 300, at a load average of about 500.
So an ordinary host is now at or just over the old target of 0.1%, where it was at 0.04%.

A sleeping process whose command line is overwritten by another, through `ptrace` or shared memory, keeps its old one until it next runs.

## A bound that is true

Each host could report the age of its own facts. That costs bytes in every reply, and one slow or stolen host would set the figure for the fleet.
So `crates/facts/src/age.rs` has one bound for each fact, and a host that cannot meet it fails the question. Settings that would outlive
a bound, such as a daily YARA scan, are refused when the agent starts. The price is a loose figure: `signatures` is said to be
up to an hour old, although it is scanned every ten minutes.

- **Age counts from the start of a reading,** on `CLOCK_BOOTTIME`, which goes on while the host is suspended. Suspension is tested with a clock
  that the test sets and with SIGSTOP, and not on real hardware. A hypervisor that hides a pause from its guest's clocks defeats this.
- **The check is made before each datagram.** A thread with a timer used to drop stale facts, and a waiting question could beat it. The check
  is one clock reading and one lock in the agent service, so evaluation and the lab's agents pay nothing.
- **A log's own lag counts.** osquery's results may be `max_age_s` old when we read them, so that is part of the bound.
