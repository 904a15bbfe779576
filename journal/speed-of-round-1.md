# The first design's speed, against its targets

The first design answered in a median of 0.72 s for 9.1 CPU-seconds, and verified about 360 questions a minute. It missed its targets for p99 and for rate, and **its figures were better than those of the program that we shipped.**

*This describes the first design (commit `511407e`), which [receipts](receipts.md) replaced. Its commands run at that commit.*

At Larkspur the median wait is 0.72 s and a question costs 9.1 CPU-seconds. **The p99 of 1.0 s is met in only some runs, and
the 600 questions a minute are missed.** No run below had an answer that `bench` calls wrong.

**Corrected.** That last sentence says little, because `bench` [never judged a count](judging-counts.md): it passed exact counts that lacked 9 of 80. The runs had UDP offload on, while the shipped program [had it off](offload.md), and with it off the p99 was 1.46 s.
The links between queriers had neither loss nor delay. And no host came or went, as some always do in a real fleet.

Every run had a 32-core EPYC virtual machine to itself and a fresh seed, with 20% loss and 20-30 ms on every link to an agent or a relay.
Sharing and offload were on. No finished run is left out. With under 100 questions, p99 is simply the worst wait.
[docs/lab.md](../docs/lab.md) says how each figure is taken. This table is of `702a03e`, with earlier commits' runs in brackets. Two small changes to
[how loss is judged](overrun.md) came later, and were timed only on many machines. Sections that name no commit are of `87cfeca`.

| Target | Measured | |
|---|---|---|
| p99 at most 1.0 s | 0.920, 1.167 and 0.893 s (0.91 to 1.22 s in seven runs; 1.35 to 2.09 s in three on a busy host) | **missed**, in one run of three, and in most earlier ones |
| At most 2 s with a tenth of the relays dead | 1.63 s (1.53, 1.47, 0.80) | met |
| ... stalling | 2.11 s (1.48, 1.50, 2.09) | **missed**, in two runs of four |
| ... flooding | 2.62 s (2.13, 1.90, 2.60), all verified | **missed**, in three runs of four |
| ... with the leading querier and 102 relays killed | 1.07 s (1.60, 0.91, 0.78) | met |
| 600 a minute for 10 minutes, all within 5 s | 3,637 of 6,000 verified, and the rest refused. With 100,000 agents, 3,000 of 3,000 in 5 minutes | **missed** |
| Flat memory under that load | 6.7 GB after one minute and 7.4 after ten (it was 12.6 after three) | **nearly**: 0.7% in the last two minutes |
| A question that reaches every agent: 5 times the floor | 4.9 times (5.01, 5.00) | on the line |
| The mix: an eighth of the baseline's CPU | (A tenth, at 50,000 agents) | met |
| 100 ms of CPU a question at the querier | 88 ms for a lone querier, which cannot replicate; 120-127 ms for all five together | met by the one, not by the five |
| 2 KB a question on an agent's link | (1.0 KB on average; the busiest agent 1.5-1.8 KB) | met on the mix |
| Ready within 60 s, in 12 GB | 14-19 s; 5.3-5.6 GB, and 7.5 in overload | met |
| A tenth of the CPU of NATS | (1/7.4) | **missed** |
| A third of its wait | (0.23 to 0.32 of it) | met |
| Separate machines | [60, and not 1,000](many-machines.md): all verified, worst waits 1.0 to 4.0 s | |
| Growth to 4,000,000 agents | [growth.md](growth.md) | |

The bottleneck is sending the question down. Relays use 71% of the CPU and send 96% of the datagrams, about
4 for each agent, and the kernel here takes 5.4 µs to deliver one by itself. One machine plays 403,005, so questions
that arrive together wait for its cores: the same protocol at 100,000 agents has a median of 0.44 s.
[layers.md](layers.md), [waves.md](waves.md), [sweeps.md](sweeps.md) and [copies-or-acks.md](copies-or-acks.md) record what we tried.

## Larkspur at 50 questions a minute

    tallyproof-lab bench --questions 110

| | Run 1 | Run 2 | Run 3 |
|---|--:|--:|--:|
| Seed | 3020151339 | 3938632478 | 4228894191 |
| Verified, saved and within 15%, of 110 | 110 | 110 | 110 |
| Counts up to 100 that were exact | 44 of 44 | 41 of 41 | 47 of 47 |
| p50, p90 (s) | 0.71, 0.81 | 0.74, 0.90 | 0.71, 0.79 |
| p99, worst (s) | 0.996, 1.07 | 1.085, 1.16 | 0.906, 0.96 |
| Waits over 1 s | 1 | 7 | 0 |
| CPU-s a question | 9.2 | 9.1 | 9.2 |
| Of that: queriers, relays, agents | 0.12, 6.6, 2.5 | 0.13, 6.4, 2.6 | 0.12, 6.5, 2.6 |
| The floor, CPU-s | 2.63 | 2.69 | 2.86 |
| Datagrams a question | 1,700,000 | 1,610,000 | 1,610,000 |
| An agent's link: mean, busiest (B a question) | 1,042, 1,608 | 995, 1,727 | 961, 1,530 |
| Busiest relay by CPU, and by traffic, a question | 25 ms, 1.2 MB | 25 ms, 1.2 MB | 26 ms, 1.1 MB |
| Busiest store's uplink, a question | 1.5 MB | 1.3 MB | 1.9 MB |
| Ready in (s) | 14.3 | 14.6 | 17.5 |
| Memory at first and last (GB) | 5.0, 6.4 | 5.2, 6.9 | 5.3, 6.7 |

Over a whole 100 s of upkeep (`--idle-s 100`, run 3) the idle fleet used 2.1 cores, 390,000 datagrams a second and 201 B/s
on an agent's link. In just the 10 s after runs 1 and 2 it used 0.5 cores, 72,000 datagrams a second and 8 B/s.

Two short runs warmed the machine, with five questions each: the worst wait was 1.03 s at Larkspur, and 0.39 s at 50,000 agents.

## At `3ed88cf`

One run of each at `3ed88cf`, in this order. Every answer was verified and saved. The host withheld about 4% of the CPU in the second.

| Flags | Questions | Exact up to 100 | p50 | p90 | p99 | CPU-s a question |
|---|--:|--:|--:|--:|--:|--:|
| `--mix 40 --rate 30` (floor 2.87) | 10 | 10 of 10 | 0.77 s | 0.85 s | 1.09 s | 14.3 |
| None | 110 | 44 of 46 | 0.76 s | 0.91 s | 1.22 s | 9.4 |
| A tenth dead | 30 | 13 of 13 | 0.73 s | 0.78 s | 0.80 s | 10.0 |
| A tenth stalling | 30 | 13 of 13 | 0.76 s | 1.45 s | 2.09 s | 12.8 |
| A tenth flooding | 30 | 10 of 12 | 1.21 s | 1.99 s | 2.60 s | 25.8 |
| A querier and 102 relays killed | 30 | 12 of 12 | 0.69 s | 0.77 s | 0.78 s | 9.3 |

## At `702a03e`

| Flags | Questions | Exact up to 100 | p50 | p90 | p99 | CPU-s a question |
|---|--:|--:|--:|--:|--:|--:|
| None | 110 | 49 of 49 | 0.72 s | 0.83 s | 0.92 s | 9.7 |
| | 110 | 44 of 44 | 0.75 s | 0.95 s | 1.17 s | 9.1 |
| | 110 | 45 of 45 | 0.71 s | 0.82 s | 0.89 s | 9.1 |
| `--mix 40 --rate 30` (floor 2.75) | 10 | 10 of 10 | 0.78 s | 0.80 s | 0.85 s | 13.5 |
| `--no-offload` | 40 | 18 of 18 | 0.85 s | 1.13 s | 1.86 s | 12.1 |
| A tenth dead | 30 | 12 of 13 | 0.75 s | 1.47 s | 1.63 s | 12.3 |
| A tenth stalling | 30 | 12 of 13 | 0.74 s | 0.90 s | 2.11 s | 10.6 |
| A tenth flooding | 30 | 11 of 11 | 1.28 s | 1.86 s | 2.62 s | 26.5 |
| A querier and 102 relays killed | 30 | 13 of 13 | 0.75 s | 0.84 s | 1.07 s | 9.7 |

Every one of those answers was verified and saved. The work on [full networks](overrun.md) made one machine no faster. The code before it and part-way through took turns, with 110 questions a run,
and the host withheld 6 to 8% of the CPU in the starred runs:

| | `a878c06` | `39ac361` |
|---|--:|--:|
| p50 (s) | 0.71, 0.85\*, 0.69 | 0.85\*, 0.84\*, 0.72 |
| p99 (s) | 1.20, 2.09\*, 0.92 | 1.57\*, 1.35\*, 1.11 |
| CPU-s a question | 8.9, 10.0\*, 8.9 | 10.1\*, 9.6\*, 9.3 |
| Memory at the end (GB) | 6.8, 7.1, 6.8 | 5.5, 5.5, 5.5 |

## Against the earlier design

`ae3bfc6` has three layers of relays and sweeps each store at once. It took turns with the runs above, but had only
50 questions in each, so its worst wait is the one to compare. The first column is from an earlier round of measurements.

| | `963f53a` and soon after | `ae3bfc6` | Now |
|---|--:|--:|--:|
| p50 (s) | 0.81, 0.91, 0.85 | 0.82, 0.88, 0.84 | 0.71, 0.74, 0.71 |
| Worst wait (s) | 1.39, 2.39, 1.62 | 1.23, 1.86, 2.82 | 1.07, 1.16, 0.96 |
| Waits over 1 s | | 31 of 150 | 8 of 330 |
| CPU-s a question | 11.5, 11.4, 11.4 | 11.3, 11.9, 12.7 | 9.2, 9.1, 9.2 |
| The same, above idle | 8.7, 8.3, 7.5 | 7.1, 7.3, 7.7 | 8.6, 8.5, 6.6 |
| Busiest relay's traffic (MB a question) | 0.5, 0.9, 0.8 | 1.3, 0.8, 0.9 | 1.2, 1.2, 1.1 |
| Worst wait with a tenth stalling | 2.58 s | | 1.48, 1.50 s |
| Verified with a tenth flooding | 28 of 40 | | 60 of 60 |
| Verified at 600 a minute | 21% | | 51% |
| `--no-offload`: p50, worst, CPU-s | 1.08 s, 2.17 s, 15.9 | | not run again |

"Above idle" shows no gain, but it subtracts whatever upkeep fell in the moments after the run, from 0.5 to 4.0 cores. Trust the totals.

## Against the baseline

The two commits took turns, three times each. [baseline.md](baseline.md) describes it.

    tallyproof-lab bench --agents 50000 --questions 15

| | Baseline | Now | Ratio of medians |
|---|--:|--:|--:|
| Verified and saved | 44 of 45 | 45 of 45 | |
| CPU-s a question | 17.1, 18.7, 18.0 | 1.79, 1.86, 1.70 | 10.1 |
| p50 (s) | 2.37, 2.43, 2.21 | 0.39, 0.39, 0.39 | 6.1 |
| Slowest reply (s) | 3.04, 3.52, 3.12 | 0.39, 0.40, 0.40 | 7.9 |

At 400,000 agents the baseline verified none of nine questions in the earlier round, for 161 to 192 CPU-seconds each, at only 6 a minute.
Some of the gain is the lab's and not the protocol's: the floor fell from 7.4 to 5.5 µs a datagram between the two commits.

## With faults

    tallyproof-lab bench --questions 30 FLAGS

Each has two runs here, and a third [at `3ed88cf`](#at-3ed88cf). All 240 answers were verified and saved.

| Flags | Within 15% | Exact up to 100 | p50 | p90 | Worst | CPU-s a question |
|---|--:|--:|--:|--:|--:|--:|
| `--kill-relays 0.1` | 30 | 13 of 13 | 0.75 s | 0.79 s | 1.53 s | 9.3 |
| | 30 | 10 of 14 | 0.74 s | 0.79 s | 1.47 s | 10.3 |
| `--corrupt-relays 0.1 --modes stall` | 30 | 13 of 13 | 0.76 s | 1.32 s | 1.48 s | 10.2 |
| | 29 | 11 of 12 | 0.78 s | 0.91 s | 1.50 s | 10.7 |
| `--corrupt-relays 0.1 --modes flood` | 28 | 13 of 13 | 1.63 s | 1.94 s | 2.13 s | 26.3 |
| | 30 | 12 of 12 | 0.86 s | 1.48 s | 1.90 s | 23.6 |
| `--kill-querier --kill-relays 0.034 --faults-at 0.4` | 30 | 13 of 13 | 0.75 s | 0.85 s | 1.60 s | 9.5 |
| | 30 | 13 of 13 | 0.73 s | 0.78 s | 0.91 s | 9.0 |

Making and receiving the flood took 9 to 13 of the 32 cores with no question asked.

## A question that reaches every agent

    tallyproof-lab bench --mix 40 --questions 8 --rate 40

In our one run, all eight counts were exact, with a median wait of 0.76 s and a worst of 0.84 s. Each cost 14.0 CPU-seconds
(12.2 above idle) against a floor of 2.80. An agent's link carried 1.6 KB on average, and the busiest 3.8 KB.

## Wait against rate

    tallyproof-lab bench --rate 200 --duration-s 40

![The median wait rises from 0.71 s at 50 questions a minute to 1.15 s at 300, where refusals begin.](plots/wait-against-rate.svg)

| A minute | For | Verified | Refused | p50 | p90 | p99 | Slowest reply | CPU-s a question asked | Memory (GB) |
|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 50 (medians of three) | 130 s | 110 | 0 | 0.71 s | 0.81 s | 1.00 s | 1.07 s | 9.2 | 5.2 to 6.7 |
| 100 | 40 s | 66 | 0 | 0.78 s | 0.97 s | 1.18 s | 1.18 s | 7.6 | 5.1 to 6.6 |
| 200 | 40 s | 133 | 0 | 0.86 s | 1.39 s | 2.12 s | 2.33 s | 6.9 | 5.1 to 7.6 |
| 300 | 40 s | 181 | 19 | 1.15 s | 2.55 s | miss | 2.69 s | 5.4 | 5.3 to 8.5 |
| 600 | 180 s | 915 | 885 | 3.18 s | miss | miss | 4.10 s | 2.9 | 5.3 to 12.6 |
| 600, with `--agents 150000` | 20 s | 199 | 1 | 0.62 s | 0.94 s | 1.72 s | 1.74 s | 2.7 | 1.7 to 3.1 |
| 600, with `--agents 100000` | 600 s | 5,999 | 1 | 0.48 s | 0.61 s | 0.88 s | 1.30 s | 2.2 | 1.1 to 2.9 |

Questions get cheaper as they share datagrams, but the machine is full at about 300 a minute. Asked twice as many, it
still verifies that many and refuses the rest. In that run 25 honest relays were named, without proof, and the host
withheld about 5% of the machine's CPU time, against under 1% in the other rows.

**Memory** kept rising in those runs. A heap profile showed no leak, but buffers that kept the size of their worst moment, in thousands of nodes: the lab's delay line, each agent's list of
open queries, and the outbox. They now give it back, after which the bytes in use stayed level in a sample of the nodes. What still creeps, we think, is the allocator's high-water mark.
These are the whole machine's anonymous pages, in GB, so they include `bench` itself:

| Minutes at 600 a minute | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 400,000 agents, before | 9.9 | 11.5 | 12.5 | | | | | | | |
| At `702a03e` | 6.72 | 6.91 | 7.01 | 7.09 | 7.17 | 7.22 | 7.30 | 7.33 | 7.35 | 7.38 |
| 100,000 agents, before | 2.22 | 2.41 | 2.50 | 2.59 | 2.71 | 2.75 | 2.82 | 2.84 | 2.88 | 2.91 |
| At `702a03e` | 2.01 | 2.08 | 2.14 | 2.16 | 2.19 | | | | | |

In those ten minutes Larkspur verified 364 questions a minute, and named 43 honest relays without proof.

## Beside NATS

The alternative that most people would pick is to publish the question over NATS, and have every agent send a signed
reply over its own TCP connection. We ran a small Go program that does so, which is not in this repository: eight
meshed servers, Ed25519, and 20% loss each way on the agents' links. It had no link delay, no TLS, no question to
evaluate and nothing to save. Each side had 100,000 agents and 15 questions at 50 a minute. **The NATS figures are of
one run in the earlier round,** on the same kind of machine. Ours are of three new runs.

| | NATS | Tallyproof |
|---|--:|--:|
| Median wait | 1.83 s to hear 99% | 0.44 s in each run, to a verified, saved answer |
| Worst wait | 1.99 s | 0.45, 0.52, 0.63 s |
| CPU-s a question | 24.0 | 3.22, 3.24, 3.67 |
| Of that, at the asker | 9.5 | 0.08 to 0.09 |

**Where NATS is better.** It counts exactly among those it hears, at any size, and knows just which agents are missing.
It had heard 97.5% after 1 s and 99.9% after 5 s (never all, within 15 s), which for a large count is closer than our
estimate. Anyone content with 85% of the fleet has it in 0.71 s. It is also far simpler, and widely run.

**Corrected.** Knowing which agents are missing was no small advantage. Without it, relays could hide an outbreak, which is why [receipts](receipts.md) now do the same.
