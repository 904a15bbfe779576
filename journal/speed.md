# Speed, against its targets

With receipts, one machine answers 600 questions a minute, and stores' uplinks carry an eighth of the bytes. A single question is only a little faster than it was,
**the p99 of 0.7 s is missed,** and [on 30 separate machines](many-machines.md) it verifies fewer questions than the first release did.

Every run had a 32-core EPYC virtual machine to itself and a fresh seed, at Larkspur, with 20% loss and 20-30 ms on every link to an agent or a relay. Sharing, offload and churn were on.
The host was noisy: it kept the cores waiting for up to 179 s in all during a run. No finished run of these commits is left out, and none had a wrong answer.
With under 300 questions we give the slowest wait, and do not call it a p99. [speed-of-round-1.md](speed-of-round-1.md) has the first release's figures.

## Larkspur

One run of each, at `d24a42c`. The targets ask for three.

    tallyproof-lab bench FLAGS

| Flags | Verified | p50 | p99 | Target | CPU-s a question | Uplink bytes a host | Memory (GB) | Honest relays named |
|---|--:|--:|--:|---|--:|--:|--:|--:|
| `--questions 300` | 300 of 300 | 0.70 s | 1.18 s | 0.7 s, **missed** | 8.5 | 134 | 5.6 to 6.2 | 8 |
| `--questions 300 --direct 1` | 300 of 300 | 0.70 s | 1.06 s | 1.0 s, **missed** | 9.9 | 716 | 5.4 to 6.4 | 2 |
| `--rate 600 --duration-s 120` | 1,200 of 1,200 | 1.17 s | 2.09 s | 2 s, **missed** | 2.1 | 44 | 5.5 to 6.2 | 3 |
| `--rate 1200 --duration-s 30` | 592 of 600 | 2.30 s | a miss | The aim, **missed** | 1.1 | 34 | 5.4 to 6.0 | 1 |

The eight others were refused. Counts up to 300 were exact in 145 of 146, 146 of 146 and 594 of 594 in the first three.

**Under attack the fleet can still feed its own overload.** These are of the same commit, running, with 400,000 agents:

| `tallyproof-lab attack` | Result |
|---|---|
| `small-counts` | 99 of 100 exact and right. |
| `--tolerance 0.12 fifth`, whole stores hidden | 96 of 100 `suspect` and 4 refused, with a median of 3.9 s. **Missed:** none should be refused, or take over 2 s. |
| The same, scattered hosts hidden | 94 `suspect` and 6 refused, with a median of 2.0 s. **Missed.** |
| `--questions 40 stress`, a tenth of the relays dead | **23 of 40 exact, and 13 `suspect`.** The slowest took 4.1 s. |
| The same with a tenth stalling, a tenth flooding, and in overload | 40 of 40 exact in each. The slowest took 3.4, 1.6 and 2.5 s. |

No `exact` count lacked a match that it did not list. We have not traced these. [On separate machines](many-machines.md) the cause was asking missing hosts over every route, and it may be the same here.

## Alternately with the first release

`511407e` and `7e2525d` took turns, three times each, with 33 questions a run. All were verified and within 15%. The first release had no churn.

    tallyproof-lab bench --rate 50 --duration-s 40 [--direct 1]

| For each question | First release | With LANs | Without |
|---|--:|--:|--:|
| p50 (s) | 0.74, 0.74, 0.74 | 0.70, 0.68, 0.72 | 0.70, 0.69, 0.68 |
| Slowest (s) | 1.02, 1.13, 1.00 | 0.82, 1.17, 0.86 | 1.01, 0.85, 0.92 |
| CPU-s | 10.3, 10.6, 10.3 | 9.0, 9.4, 9.2 | 10.8, 10.9, 9.4 |
| Of that in the first run: queriers, relays, agents | 0.14, 7.3, 2.9 | 0.19, 3.0, 5.8 | 0.20, 5.6, 5.0 |
| The floor, CPU-s | 2.9, 3.0, 2.8 | 2.9, 2.8, 2.9 | 2.9, 2.9, 2.5 |
| Bytes on the uplink, for each host | 1,028, 1,095, 1,022 | 134, 137, 137 | 727, 746, 738 |
| The busiest store (kB) | 1,822, 2,186, 1,430 | 278, 213, 252 | 1,038, 1,738, 1,567 |
| The busiest relay (kB) | 1,149, 1,183, 1,173 | 846, 856, 847 | 931, 903, 973 |
| All queriers (kB) | 1,650, 1,744, 1,736 | 5,198, 5,242, 5,357 | 5,629, 5,632, 5,632 |
| Honest relays named, without proof | 0, 0, 0 | 13, 12, 12 | 9, 8, 6 |

Only the last column compares like for like. There the wait is 50 ms less, the uplinks carry 30% less, and **the CPU is about 4% more** in the two runs with a like floor.
The queriers' traffic has trebled, and the leader has all of it. Honest relays were named because a host that had come back linked to them seconds apart, which `c23432d` changed.
That was not the only cause: the later runs above still name a few.

**The rig's part.** All of the CPU that LANs save may be the rig's ([store-lans.md](store-lans.md)). The lab now also pins each process of agents to a core,
which took about 0.1 s off the median and 0.3 s off the slowest ([tuning.md](tuning.md)). The first release ran without that, so **the gain in wait may all be the rig's too.**
The gains in bytes and in rate are the protocol's.

## With faults, bursts and load

One run of each, at `9502403`. Every question was verified and within 15%.

| Flags | Questions | Exact up to 300 | p50 | Slowest | Target | CPU-s a question |
|---|--:|--:|--:|--:|--:|--:|
| `--kill-relays 0.1` | 37 | 18 of 19 | 0.75 s | 1.31 s | 1.2 s, **missed** | 9.8 |
| `--corrupt-relays 0.1 --modes stall` | 37 | 19 of 19 | 0.98 s | 1.65 s | 1.2 s, **missed** | 10.9 |
| `--corrupt-relays 0.1 --modes flood` | 37 | 19 of 19 | 1.07 s | 1.58 s | 1.2 s, **missed** | 20.8 |
| `--kill-querier` | 37 | 19 of 19 | 0.69 s | 3.92 s | 1.2 s, **missed** | 8.7 |
| `--direct 1 --rate 600` | 300 | 148 of 148 | 1.21 s | 1.84 s | 5 s, but for 10 minutes | 2.2 |
| `--burst 20 --burst-every-s 2` | 300 | 150 of 150 | 1.11 s | 1.77 s | All verified | 1.3 |

A new leader assumed bursty links, and could wait 4 s for one witness. `75abacd` cut that to 1.4 s in a test. It is our guess at the 3.92 s, and that run has not been repeated.

## The bottleneck

Two trips take 0.3 s on these links, and the simulator, in which computing takes no time, has a median of 0.39 s. The other 0.3 s is this one machine playing 400,000 hosts:
a sweep is 7 to 9 CPU-seconds on 32 cores. Two thirds of that is the agents, at 13 to 15 µs each, half of it in the kernel. Two questions that come 0.2 s apart need most of two sweeps, and probably set the slowest waits.
What is left to try is asking fewer hosts for common questions, which [receipts.md](receipts.md) argues against, and a cheaper path through the lab's agents, which would be the rig's gain.

## Not yet run

Three runs of 300 questions for each row of the targets; 600 a minute for ten minutes; bursts on top of 50 a minute; three times the capacity, and a quarter of the cores;
0% and 25% of hosts direct; queriers 25 ms apart; the plot of wait against rate; and NATS in the same hour. [many-machines.md](many-machines.md) and [growth.md](growth.md) have the rest.
