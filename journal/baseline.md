# The baseline

We built the plain design first, to measure later work against, and then replaced it. It cost about 100 CPU-seconds a question at 400,000 agents, because every agent signed and every datagram was acknowledged.

*This describes commit `de8f9df`, which came before the first design.*

Commit `de8f9df` is the plain version that later work is measured against. It uses the open
sketch (the lowest 256 matches and the lowest 256 others). Every agent signs, every relay verifies what it would
keep, and everything is sent again until it is acknowledged. `git show de8f9df:docs/protocol.md` describes it.

**It does not hold 50 questions a minute at 400,000 agents on one machine, or any rate that we could measure.**
A question costs about 100 CPU-seconds there, which 32 cores cannot fit into the 4 s that collection may take.

## Figures

    git checkout de8f9df && cargo build --release
    target/release/tallyproof-lab bench --seed 1 --agents 50000 --questions 40

One 32-core Xeon, 3 paths, 5 queriers, 20% loss and 20-30 ms on every link. **The machine was busy:** other builds
and tests used from half to all of it before and after most runs. Waits and statuses are therefore worse than a
quiet machine would give. CPU time and datagrams suffer less, though late replies do cause extra retries.

| Agents | A minute | Verified and saved | Of those, within 15% | p50 | p99 | Slowest reply | CPU-s a question (above idle) | Datagrams a question | Memory |
|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 10,000 | 50 | 20 of 20 | 20 | 1.97 s | 2.39 s | 2.39 s | 2.7 (2.5) | 146,000 | 0.4 GB |
| 50,000 | 50 | 34 of 40 | 34 | 3.33 s | miss | 4.16 s | 13.7 (12.4) | 860,000 | 1.5 GB |
| 100,000 | 50 | 9 of 40 | 8 | miss | miss | 4.62 s | 22.8 (20.0) | 1,880,000 | 3.3 GB |
| 400,000 | 6 | 0 of 6 | | miss | miss | 4.61 s | 121 (70) | 9,260,000 | 12.4 GB |
| 400,000 | 50 | 0 of 20 | | miss | miss | 4.67 s | collapsed | collapsed | 7.9 GB |

The first and fourth rows are from `278f231`, which has the same protocol and a lab that needs 4 GB more; the first
had a seed of its own. A reply that is not verified and saved is a miss.

- **The rate at 400,000 agents.** Of three lone questions, 12 s apart, the one asked while the machine was 92% idle
  was verified and saved, at its 4.0 s deadline. The other two were `suspect`. The 100 CPU-seconds above are the
  0.25 ms an agent of the first two rows, scaled up: runs that are cut short do only part of their work. They put
  the ceiling near 16 a minute even if questions never overlapped.
- **The largest fleet at 50 a minute** with no miss was 10,000 agents. At 50,000 the misses came where questions
  bunched together, and at 100,000 it did not recover from a bunch.
- **Every reply came within 5 s,** and 62 of the 63 verified counts were within 15%. Overload showed as `suspect`,
  `incomplete` or `refused`.
- **A saved answer survives.** At 400,000 agents we killed all five queriers with SIGKILL and started them again.
  They were ready 1.5 s after we began to start them, and each returned the same answer and evidence as before, by SHA-256.

### On a quiet machine

Later we ran it three times on a 32-core EPYC with nothing else to do, on fresh seeds, taking turns with
`963f53a`. [speed-of-round-1.md](speed-of-round-1.md) has three newer runs, against round 1.

    target/release/tallyproof-lab bench --agents 50000 --questions 15
    target/release/tallyproof-lab bench --questions 3 --rate 6

| Agents | A minute | Verified and saved | p50 | Slowest reply | CPU-s a question (above idle) | Datagrams a question | Memory |
|--:|--:|--:|--:|--:|--:|--:|--:|
| 50,000 | 50 | 15 of 15 | 3.06 s | 3.69 s | 18.7 (16.8) | 884,000 | 1.1 GB |
| 50,000 | 50 | 15 of 15 | 2.72 s | 3.67 s | 17.4 (15.7) | 786,000 | 1.1 GB |
| 50,000 | 50 | 15 of 15 | 2.17 s | 3.00 s | 16.6 (15.0) | 727,000 | 1.1 GB |
| 400,000 | 6 | 0 of 3 | miss | 4.09 s | 186 (112) | 9,390,000 | 7.4 GB |
| 400,000 | 6 | 0 of 3 | miss | 4.46 s | 192 (123) | 10,220,000 | 7.5 GB |
| 400,000 | 6 | 0 of 3 | miss | 4.14 s | 161 (69) | 8,940,000 | 7.4 GB |

So a quiet machine does hold 50,000 agents at 50 a minute. At 400,000, all nine answers were `suspect`.

## What it taught us

- **Relays take three quarters of the CPU,** and a question needs 15 to 20 datagrams for each agent, where the floor is
  1.25. Neither depends on how many hosts match, since the complement is always large. We concluded that most agents must
  not answer at all. **That was wrong,** and it let relays hide matches. Most agents must not *sign*: with [receipts](receipts.md) every one answers, and a question costs [8.5 CPU-seconds](speed.md) (at `d24a42c`).
- **Retries feed overload.** A slow receiver looks like a lossy link, so it is sent more. At 400,000 agents and 50 a
  minute, 23.6 million datagrams overflowed a buffer, 72% were dropped instead of 20%, and most work was never done.
  Asking only eight agents again in a store that had said nothing was meant to prevent this, and was not enough.
- **"Send when complete" makes every layer wait for its unluckiest link.** 10,000 agents took 2 s with CPU to spare.
- **The open check lets wrong small counts through.** At 50,000 agents, two answers were `verified` and `exact` with
  one match missing (24 of 25, 90 of 91): a loss of a few percent of hosts is well inside the noise of
  the complement. [sketches.md](sketches.md) measures that weakness, and what replaced it.
- **A wrong guess.** We expected 50 CPU-seconds a question from the cost of signatures, and so a lone question to fit.
  It was twice that.
