# Sweeping 400,000 agents

## The problem

A rare question must reach every agent, and half of all questions are rare. Each of a store's three relays sends each agent two
copies, which is 1.15 million sends. On separate machines that takes a relay 3 ms. With 3,000 relays on one 32-core machine it takes all the cores
for a third of a second, two thirds of it in the kernel, and questions that overlap set the p99.

Figures are from a quiet 32-core EPYC, one run each, with the same fleet and questions, so small differences mean little:

    tallyproof-lab bench --seed 7 --questions 45

[speed.md](speed.md) has the final figures, on fresh data.

## Fewer sends

| | CPU-s a question | p50 | p99 |
|---|--:|--:|--:|
| **All three relays ask each agent, with two copies each** | 18.9 | 1.38 s | 2.78 s |
| One relay asks it, with six copies in one send | 11.4 | 0.81 s | 1.45 s |

The first row was that machine's first run, which is always somewhat slower. Even so, this was the largest gain that we found, and **we did not take
it.** With one relay asking, that relay alone can hide a third of a store from an answer that says `exact`, by passing the first wave and
not the second. Today that takes all three. We looked for a cheap way for the other two to check on it, and each came too late for the answer
or cost a datagram for each agent. And a real fleet would gain nothing: the bytes are the same, and its relays are not short of CPU.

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

The period is learned from how late wide waves come back. It settled near 400 ms here, rises to 1.2 s under load, so that more questions share each
datagram, and falls to nothing where relays have CPU to spare. A hostile relay cannot slow it, since it is timed by 70% of the roll call.

## What is left

A send costs 5.5 µs on that machine, so the sweep alone is about 7 CPU-seconds, and one for every four questions would fill half of it at 600 a minute.
The rest is flat: signatures, wake-ups and sends between relays, none over a quarter.
