# Sweeping 400,000 agents

A sweep was spread over time, and a new question joined it wherever it was, which took the p99 from 1.62 to 1.29 s together with a change to the lab.
That idea survives in [one-sweep.md](one-sweep.md), but having all three relays ask every agent does not.

*This describes the first design (commit `511407e`), which [receipts](receipts.md) replaced. Its commands run at that commit.*

## The problem

A rare question must reach every agent, and half of all questions are rare. Each of a store's three relays sends each agent two
copies, which is 1.15 million sends. On separate machines that takes a relay 3 ms. With 3,000 relays on one 32-core machine it takes all the cores
for a third of a second, two thirds of it in the kernel, and questions that overlap set the p99.

Figures are from a quiet 32-core EPYC, one run each, with the same fleet and questions, so small differences mean little:

    tallyproof-lab bench --seed 7 --questions 45

[speed-of-round-1.md](speed-of-round-1.md) has the final figures, on fresh data.

## Fewer sends

| | CPU-s a question | p50 | p99 |
|---|--:|--:|--:|
| **All three relays ask each agent, with two copies each** | 18.9 | 1.38 s | 2.78 s |
| One relay asks it, with six copies in one send | 11.4 | 0.81 s | 1.45 s |

The first row was that machine's first run, which is always somewhat slower. Even so, this was the largest gain that we found, and **we did not take
it.** With one relay asking, that relay alone can hide a third of a store from an answer that says `exact`, by passing the first wave and
not the second. Today that takes all three. We looked for a cheap way for the other two to check on it, and each came too late for the answer
or cost a datagram for each agent. And a real fleet would gain nothing: the bytes are the same, and its relays are not short of CPU.

**Corrected.** A datagram for each agent was affordable. A receipt is one, and with it a relay cannot skip a host unseen, so one relay now asks each. Asking once and hearing back costs about the CPU that these
blind copies did, and [30% fewer bytes](speed.md). We had also overlooked those bytes, which came to 13 Mbit/s on the largest store's uplink.

For the same reason we never put different agents' datagrams in one send, though simulated agents share sockets ([rig.md](rig.md)).

## Overlapping sweeps

| At 150 a minute, on the first rig | CPU-s | p50 | p90 | Missed |
|---|--:|--:|--:|--:|
| Every sweep starts at once | 13.1 | 2.09 s | 3.84 s | 3 of 60 |
| Convoys: wide waves wait for the sweep in progress, and leave together | 11.0 | 1.75 s | 2.38 s | 1 of 60 |

Convoys helped, but the slowest questions were not all wide ones. A question that 1,500 hosts match took 1.6 s, because each of its
small waves waited behind 2,700 runnable relays. A rare question that came during a sweep waited twice, once for each wave.

So now the sweep is spread out. Each store has a place on a **carousel** that turns once in about the time that a sweep takes anyway. A wave that
arrives while it turns joins it where it is, shares the datagrams of the stores still to come, and is done in one turn. Nothing is held back at the querier.

| At 50 a minute, on the leaner rig | p50 | p90 | p99 |
|---|--:|--:|--:|
| Convoys | 1.07 s | 1.32 s | 1.62 s |
| Carousel | 0.97 s | 1.37 s | 1.46 s |
| Convoys, lowest relays at a lower priority | 0.90 s | 1.26 s | 1.34 s |
| **Carousel, lowest relays at a lower priority** | 0.87 s | 1.16 s | 1.29 s |

We predicted 0.95 s, and were wrong: the machine is 30% busy on average, so a bunch of three questions saturates it however the work is
ordered. The carousel's lead is within the noise of single runs. We kept it because it was ahead in both pairs, and needs no agreement between queriers on
when to leave. The priority matters as much, and belongs to the lab.

## A second look at the slowest questions

We then traced every wave of a run, which we should have done first. The figures in this section are from 24 cores of a Xeon with 300,000 agents,
unless they say EPYC, and are single runs.

**Nearly every slow question had a store check beside it.** There were eight checks a minute, where there should have been about one. Queriers tell each other which stores they have
looked at, and sent each note once, over a link that loses a fifth. So three notes in five failed to reach some querier, which then swept the fleet for nothing. Lost notes also
left questions counted as in flight after they had ended. We had written that a lost note "only means that some of the watching is done twice", and never asked how often. Notes now go in five copies.

**The period was too short.** It was tuned to the point where the machine is just full, so any second question queued.

| Period | p50 | p90 | Worst |
|---|--:|--:|--:|
| Learned at saturation, about 250 ms | 0.72 s | 1.05 s | 2.54 s |
| Fixed at 400 ms | 0.85 s | 0.92 s | 1.55 s |

Now it shrinks by half a percent after each prompt sweep, and grows quickly after a late one, so it settles where only bunched questions queue. It stretches with the number of questions
in flight, which needs no learning, and what is learned is capped, so that an overload does not slow the minutes after it. A wave that asks a third of the fleet gets a shorter period, since
a third wave used to cost a second whole one. A hostile relay cannot lengthen it, since it is timed by 70% of the roll call. On the EPYC, at 90 a minute, periods of 340 ms, 500 ms and the learned 400 gave a worst wait
of 1.39, 1.47 and 1.57 s, all from one bunch of eight questions. So within that range the period no longer matters, and the work does.

The slow shrinking has a price where relays have CPU to spare. The period starts at 400 ms for 400,000 agents and takes about 140 sweeps to halve, so a fresh simulated fleet answers a rare question in 0.69 s, where it took 0.56 s.

**Large stores made the tail.** Their relays have four times the work, got the same share of CPU, and under load fell ever further behind, holding megabytes of unsent datagrams. A store is now swept in parts of
up to 256 agents, which also spares its own link a burst, and a relay sends as it goes. In the lab, relays get CPU in proportion to their agents, and do not interrupt each other.
That last part is the rig's gain and not the protocol's.

| 600 a minute offered, for 40 s | Verified, of 400 | Refused | Neither |
|---|--:|--:|--:|
| Lowest relays at a niceness of 12 | 230 | 166 | 4 |
| At 19 | 278 | 118 | 4 |
| In proportion, and [fewer repeats](when-to-stop.md#queued-or-lost) | 301 | 99 | 0 |

| Also tried | Result |
|---|---|
| [Two layers of relays](layers.md) | Taken: 100 ms, and a tenth of the CPU. |
| A relay rests for 15 ms after a wave, to wake less often | No gain: 2.15 against 2.28 CPU-s for a narrow question. The cost is cold memory, and not the waking. |
| Whole-program optimisation | About a tenth less CPU for a sweep, but four minutes to build. Much of it was decoding, so only the protocol is now compiled as one unit. |
| AVX-512 for signatures | Not kept. A cold check of a wave still took 64 µs, and the EPYC lacks it. |
| Starting the sweep before the first wave is back | Not built. It saves 150 ms, but wastes half a sweep on a third of the questions, and the slowest are already short of CPU. |

## What is left

A send costs 5.3 µs on the EPYC and 3 on the Xeon, so on the EPYC the sweep alone is about 7 CPU-seconds. A bunch of five questions in a second, which is one in a hundred at 50 a minute, is more work
than that machine does in a second. The rest is flat: signatures, wake-ups and sends between relays, none over a sixth.
