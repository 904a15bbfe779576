# Speed, against its targets

At Larkspur the median wait is 0.85 s and a question costs 11 CPU-seconds. **The p99 of 1.0 s and the 600 questions a
minute are both missed.** No run below had an answer that `bench` calls wrong.

Every run had a quiet 32-core EPYC virtual machine to itself and a fresh seed, with 20% loss and 20-30 ms on every link.
Sharing and offload were on, unless a row says otherwise. The commit is `963f53a`, or `1111aaf` where marked † and `26ba7d6` where marked ‡.
No finished run is left out. The runs are short: with under 100 questions, p99 is simply the worst wait. Only the
first two tables of runs were repeated three times. [docs/lab.md](../docs/lab.md) says how each figure is taken.

| Target | Measured | |
|---|---|---|
| p99 at most 1.0 s | 1.39, 2.39 and 1.62 s | **missed** |
| At most 2 s with a tenth of the relays dead | 1.35 s † | met |
| ... stalling | 2.58 s † | **missed** |
| ... flooding | 12 of 40 not verified † | **missed** |
| ... with the leading querier killed | 2.07 s † | **missed** |
| 600 a minute for 10 minutes, all within 5 s | 42 of 200 verified in a 20 s run; at 200 a minute, 294 of 300. With 100,000 agents, 600 of 600 in one minute ‡ | **missed** |
| Flat memory under that load | 6.1 to 10.2 GB over 90 s at 200 a minute | **not shown** |
| A question that reaches every agent: 5 times the floor | 5.1 times, or 4.7 above idle † | **missed**, narrowly |
| The mix: an eighth of the baseline's CPU | A 13th at 400,000 agents, above idle; 1/7.8 at 50,000 | met at Larkspur |
| 100 ms of CPU a question at the querier | 150-165 ms, for all five together with their upkeep | **missed** |
| 2 KB a question on an agent's link | 1.1-1.2 KB on average; the busiest agent 1.8-2.1 KB | met on average |
| Ready within 60 s, in 12 GB | 11-16 s; 7.5-8.0 GB, and 10.6 GB in overload | met |
| A tenth of the CPU of NATS | 1/7.4 | **missed** |
| A third of its wait | 0.28 of it | met |
| Separate machines | [many-machines.md](many-machines.md) | |
| Growth to 4,000,000 agents | [growth.md](growth.md) | |

The bottleneck is sending the question down. Relays use three quarters of the CPU and send 97% of the datagrams, about
4.5 for each agent, and the kernel here takes 5.3 µs to deliver one by itself. One machine plays 403,005, so questions
that arrive together wait for its cores: the same protocol at 100,000 agents has a p99 of 0.56 s.
[waves.md](waves.md), [sweeps.md](sweeps.md) and [copies-or-acks.md](copies-or-acks.md) record what we tried.

## Larkspur at 50 questions a minute

    tallyproof-lab bench --questions 50

| | Run 1 | Run 2 | Run 3 |
|---|--:|--:|--:|
| Seed | 1724154357 | 3983722920 | 3244903959 |
| Verified and saved, of 50 | 50 | 50 | 50 |
| Within 15% | 49 | 49 | 50 |
| Counts up to 100 that were exact | 22 of 22 | 22 of 22 | 21 of 21 |
| p50, p90, p99 (s) | 0.81, 1.00, 1.39 | 0.91, 1.47, 2.39 | 0.85, 1.16, 1.62 |
| CPU-s a question | 11.5 | 11.4 | 11.4 |
| Of that: queriers, relays, agents | 0.15, 8.4, 2.9 | 0.17, 8.4, 2.8 | 0.16, 8.4, 2.8 |
| The floor, CPU-s | 2.67 | 2.71 | 2.60 |
| Datagrams a question | 1,880,000 | 1,800,000 | 1,830,000 |
| An agent's link: mean, busiest (B a question) | 1,094, 1,761 | 1,151, 1,977 | 1,188, 2,142 |
| Busiest relay by CPU, and by traffic, a question | 31 ms, 535 kB | 35 ms, 939 kB | 35 ms, 762 kB |
| Busiest store's uplink, a question | 1.3 MB | 2.2 MB | 1.8 MB |
| Idle for the next 10 s: cores, B/s on an agent's link | 2.2, 165 | 2.5, 166 | 3.1, 313 |
| Memory at first and last (GB) | 5.9, 7.5 | 6.0, 8.0 | 5.8, 7.6 |

Idle traffic depends on when one looks, since upkeep repeats every 100 s. Other runs saw about one core, 70,000
datagrams a second and 8-9 B/s on an agent's link. We did not average over a whole period.

## Against the baseline

The two commits took turns on the same machine, three times each. [baseline.md](baseline.md) has the baseline's runs.

| | Baseline | Now | Ratio of medians |
|---|--:|--:|--:|
| 50,000 agents: CPU-s a question | 18.7, 17.4, 16.6 | 2.21, 2.32, 2.04 | 7.8 |
| 50,000 agents: p50 (s) | 3.06, 2.72, 2.17 | 0.48, 0.47, 0.48 | 5.7 |
| 50,000 agents: p99 (s) | 3.69, 3.67, 3.00 | 0.65, 0.65, 0.66 | 5.6 |
| 400,000 agents: verified and saved | 0 of 9 | 150 of 150 | |
| 400,000 agents: CPU-s a question | 186, 192, 161 | 11.5, 11.4, 11.4 | 16 |
| The same, above idle | 112, 123, 69 | 8.7, 8.3, 7.5 | 13 |

At 50,000 agents both had `--questions 15` at 50 a minute, and verified them all. That is the like-for-like figure.
At 400,000 the baseline collapses at that rate, so it had 6 a minute, which charges each question more upkeep; and it
ran out of time on every one, so it did only part of its work. Some of the gain is the lab's and not the protocol's:
the floor fell from 6.9 to 5.3 µs a datagram between the two commits.

## With faults †

    tallyproof-lab bench --questions 40 FLAGS

| Flags | Verified, of 40 | Exact up to 100 | p50 | p90 | p99 | CPU-s a question |
|---|--:|--:|--:|--:|--:|--:|
| `--kill-relays 0.1 --faults-at 0.3` | 40 | 14 of 17 | 0.75 s | 1.06 s | 1.35 s | 10.9 |
| `--corrupt-relays 0.1 --modes stall` | 40 | 16 of 16 | 0.91 s | 1.54 s | 2.58 s | 12.6 |
| `--corrupt-relays 0.1 --modes flood` | 28 | 9 of 16 | 3.43 s | miss | miss | 34.6 |
| `--kill-querier --faults-at 0.4` | 40 | 17 of 17 | 0.86 s | 1.10 s | 2.07 s | 11.0 |
| No fault, `--mix 40`, 20 questions | 20 of 20 | 20 of 20 | 0.82 s | 1.38 s | 1.42 s | 14.1 (floor 2.74) |
| No fault, `--no-offload`, 20 questions ‡ | 20 of 20 | 9 of 9 | 1.08 s | 1.45 s | 2.17 s | 15.9 |

Making and receiving the flood took 26 of the 32 cores with no question asked, so that row mostly measures a full
machine. Its misses were 7 `suspect` and 5 refused, all within 4.1 s.

## Wait against rate

    tallyproof-lab bench --rate 200 --duration-s 90

![The median wait rises from 0.85 s at 50 questions a minute to 2.3 s at 300. Refusals begin by 200.](plots/wait-against-rate.svg)

| A minute | For | Verified | Refused | `suspect` or `incomplete` | p50 | p90 | Slowest reply | CPU-s a question asked | Memory (GB) |
|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 50 (medians of three) | 60 s | 50 | 0 | 0 | 0.85 s | 1.16 s | 1.62 s | 11.4 | 5.9 to 7.6 |
| 100 ‡ | 25 s | 41 | 0 | 0 | 0.86 s | 1.09 s | 1.33 s | 8.4 | 6.2 to 7.3 |
| 200 | 90 s | 294 | 6 | 0 | 1.27 s | 2.36 s | 3.49 s | 7.4 | 6.1 to 10.2 |
| 300 | 20 s | 85 | 15 | 0 | 2.29 s | miss | 4.01 s | 6.0 | 5.9 to 9.0 |
| 600 | 20 s | 42 | 134 | 24 | miss | miss | 4.14 s | 3.4 | 5.8 to 10.6 |
| 600, with `--agents 100000` ‡ | 60 s | 600 | 0 | 0 | 0.67 s | 0.89 s | 1.41 s | 2.5 | 1.2 to 2.7 |

Questions get cheaper as they share datagrams, but the machine is full at about 250 a minute. Every reply still comes
within 5 s. A sudden 600 a minute gets half as many verified answers as 300 does: too many are let in at first, and
7.2 million datagrams overflowed a buffer. Under load a small count is less often exact: 121 of 126 at 200 a minute,
counting any refusal against it. No run was long enough to show whether memory levels off.

## Beside NATS

The alternative that most people would pick is to publish the question over NATS, and have every agent send a signed
reply over its own TCP connection. We ran a small Go program that does so, which is not in this repository: eight
meshed servers, Ed25519, and 20% loss each way on the agents' links. It had no link delay, no TLS, no question to
evaluate and nothing to save. Each side had the same 32 cores, 100,000 agents, and one run of 15 questions at 50 a minute.

| | NATS | Tallyproof |
|---|--:|--:|
| Wait: median, worst | 1.83 s, 1.99 s to hear 99% | 0.51 s, 0.56 s to a verified, saved answer |
| CPU-s a question | 24.0 | 3.26 |
| Of that, at the asker | 9.5 | 0.09 |

**Where NATS is better.** It counts exactly among those it hears, at any size, and knows just which agents are missing.
It had heard 97.5% after 1 s and 99.9% after 5 s (never all, within 15 s), which for a large count is closer than our
estimate. Anyone content with 85% of the fleet has it in 0.71 s. It is also far simpler, and widely run.
