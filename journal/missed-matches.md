# Matches among the hosts that were not heard

A host that was not heard is taken to match as often as the hosts that were heard in its own store, and the sum sets the interval's upper end.
If the silence seen in the whole fleet does not explain that sum, all of it counts as hidden, and more than a tenth makes the answer `suspect`.

## The problem

Relays can hold back a few hosts of every store, and keep them back where the others testify. We had two tests for that, one for each store and one for pools of stores, and
[an attack](attack-on-receipts.md#the-pooled-test-attacked) got past both. They compared with the tolerance even when the fleet was all heard. And until one fired, the interval
assumed that matches are spread evenly over the fleet, so it was wrong for any outbreak, even when nobody was hostile.

## The rule

[`missed.rs`](../crates/sketch/src/missed.rs) has it. The likely number is the sum, over stores, of unheard hosts times the share of heard hosts that match. It adds up every store, so hiding unevenly
gains nothing, and no store is chosen by its silence. Shares come from every receipt, and no longer from the sample.

The evidence has one new figure, `possibly_missed`, which only the interval uses. The formula for the status is unchanged, so earlier evidence and the Python verifier are too.

## The options

    cargo run --release -p tallyproof-experiments outbreaks --trials 10000

That is a model of 400,000 hosts in which only the stores with matches are played out, and counts have no sampling error. *Excess* counts only the likely matches beyond what the fleet's silence gives on average.

Relays hide as many hosts of each store as suits them. Each cell is how often, in percent, the answer is `verified` and over 15% short, and then how often it is `verified` with the truth outside the interval.

| Unheard, tolerated | Rule | 20, filling a store | 200, filling 10 | 400, filling 4 | 100, a quarter of 4 |
|---|---|--:|--:|--:|--:|
| 2%, 2% | Two tests (before) | **100; 100** | 0; **100** | 0; **100** | 2.0; **41** |
| | Excess, tested or not | 0; 0 | 0; 0 | 0; 0 | 5.5; 2.8 |
| | **All, if unlikely** | 0; 0 | 0; 0 | 0; 0 | 2.0; 2.8 |
| 0.7%, 12% | Two tests (before) | **100; 100** | **100; 100** | **100; 100** | **77; 99** |
| | Any of the others | 0; 0 | 0; 0 | 0; 0 | 2.0; 0.4 |
| 12%, 12% | Two tests (before) | **100; 100** | **100; 100** | **100; 100** | **77; 43** |
| | Excess, untested | 0; 0 | **100**; 0 | **100**; 0 | **91**; 2.4 |
| | Excess, if unlikely | **100**; 0 | **100**; 0 | **100**; 0 | **91**; 2.4 |
| | **All, if unlikely** | **100**; 0 | 0; 0 | **100**; 0 | **56**; 2.4 |

Here nobody is hostile, and hosts are dead at random. The two matches also have one neighbour dead. Each cell is how often the answer is `suspect`, and how often the truth is outside the interval.

| Dead and tolerated | Rule | 2 in a store of 4 | 2 in a store of 10 | 20, filling a store | 400, filling 4 | 300, scattered |
|---|---|--:|--:|--:|--:|--:|
| 2% | Two tests (before) | 0.02; **52** | 0.05; **24** | 0.01; 0.8 | 0; 1.4 | 0; 1.9 |
| | Excess, untested | **52**; 0.9 | 0.59; 0.5 | 0.80; 0 | 0; 0 | 0; 1.6 |
| | **All, if unlikely** | 0.02; 0.9 | 0.01; 0.5 | 0.10; 0 | 0; 0 | 0; 1.6 |
| 12% | Two tests (before) | 0; **6.4** | 0; 3.5 | 0; 2.5 | 0; 2.0 | 0; 2.3 |
| | Excess, untested | **25**; **6.4** | **13**; 3.5 | **21**; 0 | 0; 0 | 0; 1.7 |
| | **All, if unlikely** | 0; **6.4** | 0.11; 3.5 | 0.10; 0 | 0.18; 0 | 0.35; 1.7 |

In the first two columns the dead neighbour is drawn at random, and so may be one of the matches.

Estimation alone was our first idea, and lost: in a small outbreak, chance alone is often more than a tenth. So one test remains. Given that, counting all the likely matches is stronger than counting the excess,
and costs at most 0.35% in false alarms.

## On the shipped nodes

These are the attacks that got past the two tests, run again on both sides of the change: 6,000 agents in memory, 20% loss, once each. Each cell is the status, the count and the interval's end.
[`partial_hiding.rs`](../crates/protocol/tests/fleet/partial_hiding.rs) prints them, and has most of them as tests.

| Relays | Matches | Tolerance | Before | Now |
|---|---|--:|---|---|
| Blind | 20, in one store | 2% | `verified` 16, to 20 | `suspect` |
| Blind | 40, in 2 stores | 2% | `verified` 34, to 34 | `suspect` |
| Blind | 200, in 10 stores | 2% | `verified` 190, to 191 | `verified` 190, to 200 |
| Blind | 200, in 10 stores | 12% | `verified` 160, to 163 | `suspect` |
| Blind | 500, in 25 stores | 12% | `verified` 425, to 435 | `suspect` |
| Blind, with cover | 100, in one store | 2% | `verified` 91, to 96 | `verified` 91, to 100 |
| Blind, with cover | 100, in one store | 12% | `verified` 75, to 92 | `suspect` |
| Blind, with cover | 400, in 4 stores | 12% | `verified` 328, to 387 | `suspect` |
| Know the stores | 500, in 25 stores | 2% | `suspect` 416, to 500 | The same |
| Know the hosts | 40, in 4 stores of 100 | 2% | `verified` 20, to 21 | `verified` **20**, to 40 |
| Know the hosts | 100, in 10 stores of 100 | 2% | `verified` 50, to 53 | `verified` **50**, to 100 |
| Know the hosts | 100, in 50 stores of 60 | 2% | `verified` 50, to 52 | `verified` **50, to 52** |

The uneven hiding that once gave a `verified` 416 was already `suspect` before this change. With hosts dead at random, none of 224 answers was `suspect`.
With 30 hosts down in a store of 100 that all match, 8 of 8 were, as they should be.

## What remains

- **Relays that also silence the tolerated share can hide what chance would.** At 12% that leaves 13 of 20, 78 of 100 or 333 of 400, each inside its interval. At 2% it leaves 8 of 10, 17 of 20, or nine tenths of 30 or more.
  Those figures are worked out from the rule. Honest fleets give the same counts, so no rule can tell.
- **Relays that know the very hosts** hide matches only, and the neighbours are no guide. Their hosts are listed.
- **The interval is wide once the silence is unlikely,** since it then allows every absent host of every store with a match: 279 to 656, for 300 scattered matches of which 21 were hidden.
- **A high tolerance no longer excuses a local outage.** If over a tenth of an outbreak's hosts are down and the fleet's are not, the answer is `suspect`.
- **A sampled count with 12% dead can be over 15% short** with nobody hostile: 2,496 of 3,000 in one answer of 8. The interval held it.
