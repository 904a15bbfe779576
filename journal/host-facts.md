# Real facts, on an agent that stays small

Each source of facts has its own thread, and a stale fact is a missing one. We also read processes seldom, to keep an idle agent under 0.1% of a core, and [that was a mistake](fresh-facts.md).

*The figures are of the first design (commit `511407e`) or earlier.*

**Problem.** A question must never wait for a scan, a stale fact must not read as "no", and an idle agent must stay under
20 MB and 0.1% of a core.

## Design

- **A thread for each source.** With one thread for all, a hung `rpm` or a long scan would make every fact stale. A further
  thread merges the readings and drops any that is overdue, so this does not depend on the stuck source noticing.
- **Stale means missing.** CEL already treats a missing name as an error, and answers already count errors apart.
  The cost is that `signatures` goes missing whole when only one of its two sources fails.
- **YARA is a separate program.** `yara-x` brings a WebAssembly compiler: its first test build took 24 CPU-minutes. As a
  program of its own it also returns its memory, and a crash on a hostile file costs one reading. The rules are compiled again for each scan.
  The agent now has [a scanner of its own](../docs/indicators.md), which still runs in a child process.
- **dpkg's status file is parsed, and rpm is run.** The first is plain text, and parsing it makes the test against
  `dpkg-query` a real one. The second has three binary formats.
- **A differential osquery query is offered only if every run has been seen.** After a rotation and a restart, the log holds some changes without
  the rows that they changed, which would give a confident wrong answer.

The osquery and Suricata readers are tested on hand-written log lines, not against the programs themselves.

## The idle agent

    cargo build --release && scripts/idle-agent target/release 300

The agent is enrolled with three relays, on a host with about 1,000 packages. Each figure is one run of four or five minutes on a very
busy machine. Memory is the peak resident size, shared pages included.

| | Among 300 processes | Among 3,000 |
|---|---|---|
| First version: facts as JSON trees | 19.4 MB, 0.037% | **29.7 MB, 0.143%** |
| Facts packed; a minute longer between listings for each 1,000 processes | 19.2 MB, 0.041% | **21.1 MB**, 0.059% |
| That, with fat LTO and one codegen unit | 13.9 MB, 0.041% | 16.1 MB, 0.053% |
| Packed, without time zone tables (`--release` now) | 18.1 MB, 0.040% | 19.9 MB, 0.054% |
| All of these (`--profile dist`, which the packages use) | 10.9 MB, 0.037% | not measured |

**Wrong guess:** that facts would be most of the memory. On an ordinary host, 13 of the 16 MB at start-up were clean pages of
the program and libc, which the kernel maps in large runs around each page touched. How many depends on how the file reached the
page cache: the same program took 1.7 MB more as a copy than as the linker left it. The last row is as the linker left it, and the others are copies.

So the `--release` build meets the limit with almost nothing to spare on a large host. Fat LTO is not the default because the build took
five minutes instead of one or two. A separate program for the agent would do better still, at the price of one more thing to install. It was not tried.

The other price is freshness: among 3,000 processes, the list can be four minutes old.

**Corrected.** So a stale fact did read as "no": a running process was "VERIFIED No host matches" for 215 s, and a new port for 37 s. [fresh-facts.md](fresh-facts.md) replaces the slow listings and the merging thread.
