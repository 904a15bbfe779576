# Two layers of relays, or three

Relays stand in two layers, and a third is added only above about 4,100 relays. Leaving out the middle layer took the median wait from 0.85 to 0.68 s.

*The figures are of the first design (commit `511407e`) or earlier.*

## The problem

A question waits for two waves, and each wave crosses every link twice. With relays in layers of 24, 276 and 2,700 that is
16 crossings, or 400 ms, before any work is done. We had taken the three layers as given, and were looking for savings in CPU.

A profile by layer showed how little the middle one did. It was there to merge witnesses. But [waves](waves.md) already bound a question to about
700 of them, so a middle relay saw some fifteen, kept them all, and verified, signed and sent them on. That was a twelfth
of the CPU of a question that reaches every agent, and a sixth of a narrow one's.

## Options

| Layers | A wave's round trip | Children of a top relay | Relays that can reach a querier | |
|---|--:|--:|--:|---|
| 24, 276, 2,700 | 200 ms | 35 | 24 | The first design. |
| **24, 2,976** | 150 ms | 372 | 24 | |
| 3,000 | 100 ms | | 3,000 | Not built. |

One layer is quickest, and would work while relays are honest. But 300 of them flooding at 20 Mbit/s would put 6 Gbit/s on the one machine that cannot be
done without, and without offload a querier would send 48,000 datagrams a question.

The other two, on 24 cores of a Xeon with 300,000 agents and the same 70 questions, one run each. The period was fixed by hand, at what suited each:

    tallyproof-lab bench --agents 300000 --seed 7 --questions 70 [--max-children 100]

| | p50 | p90 | Worst | CPU-s a question |
|---|--:|--:|--:|--:|
| Three layers, a period of 400 ms | 0.85 s | 0.92 s | 1.55 s | 6.4 |
| **Two layers,** 330 ms | 0.68 s | 0.74 s | 1.28 s | 5.8 |

Of the 170 ms, 100 are the links and 70 the shorter period. The second row also skips copies before decoding them.

Ten questions asked one at a time, in milliseconds of CPU for each:

| | Top | Middle | Lowest | Agents |
|---|--:|--:|--:|--:|
| To every agent, three layers | 462 | 672 | 4,542 | 2,296 |
| To every agent, two | 366 | | 4,630 | 2,337 |
| To 2% of them, three layers | 139 | 438 | 1,602 | 332 |
| To 2% of them, two | 243 | | 1,586 | 287 |

## What it costs

We expected the top relays to become the bottleneck, with ten times the children. They send more and verify less, and come out about even.
A top relay does take the floods of ten times as many neighbours. With a tenth of all relays flooding, 40 of 40 answers were verified, the slowest in 1.0 s.

It cuts off [no more agents](paths.md) when relays are lost, and droppers are [easier to name](lying-relays.md).

**The wait at Larkspur should be read with this in mind:** the path itself now takes 0.15 s, and not the 0.2 s that the target of one second was set against.

The fleet setting `max_children` (512) says when a third layer is added, which is at about 4,100 relays. The simulator's seeds and the protocol's tests
keep three layers wherever they had them, so both shapes are tested.
