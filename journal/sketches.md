# Sketches: why the sealed one

We chose a sketch of the lowest-ranked matches, mixed with a secret roll call, because it flagged a hidden eighth of the fleet every time, where the others did so about a third of the time.
The sketch survives, but **the roll call could not see a hidden outbreak,** and receipts replaced it.

*This describes the first design (commit `511407e`), which [receipts](receipts.md) replaced. Its commands run at that commit.*

We need a count within 15% from a few hundred signed witnesses, and a warning when relays hide hosts. The
[baseline](baseline.md) had the first. We doubted that it had the second, so we ran four sketches on the same data.

    cargo run --release -p tallyproof-experiments sketches    # about 20 CPU-minutes; prints these tables, draws these plots

Each figure is 2,000 queries at 400,000 agents. That leaves a standard error of 0.2 points at 99%, and 0.5 at 95%.
A row's cells share their queries, so they move together. There are no links here, and so no loss: every witness arrives
unless its host is offline or hidden. [lying-relays.md](lying-relays.md) adds the links, and `tallyproof-lab bench` measures the running system.

| Sketch | Keeps |
|---|---|
| Flajolet-Martin | 128 bitmaps for the matches and 128 for the rest, with linear counting for small counts. A witness for each bit. |
| HyperLogLog | 256 registers a side, likewise corrected. A witness for each register. |
| Open | The lowest 256 ranks a side, as in the baseline. |
| Sealed | The lowest 592 of the matches and a secret roll call. This is `crates/sketch` at commit `511407e`, less the signing. [Receipts](receipts.md) have since replaced it. |

The first three are suspect when their two counts, plus 2.33 standard errors, come to under 98% of the fleet. That aims
at the sealed sketch's 1% of false alarms and overshoots a little, in their favour. The baseline itself used 1.645,
which flags more, and more often falsely.

## Accuracy does not decide it

![Error against count](plots/error-against-count.svg)

Answers within 15% (%):

| True count | 3 | 40 | 100 | 400 | 4000 | 40000 | 200000 | 400000 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Flajolet-Martin | 97.6 | 98.4 | 97.8 | 99.0 | 97.7 | 97.1 | 96.9 | 99.1 |
| HyperLogLog | 98.7 | 99.8 | 99.9 | 98.4 | 98.2 | 97.5 | 98.0 | 99.4 |
| open | 100.0 | 100.0 | 100.0 | 100.0 | 98.2 | 98.6 | 98.4 | 99.5 |
| sealed | 100.0 | 100.0 | 100.0 | 99.8 | 99.2 | 99.8 | 100.0 | 100.0 |

Most witnesses:

| True count | 3 | 40 | 100 | 400 | 4000 | 40000 | 200000 | 400000 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Flajolet-Martin | 1575 | 1608 | 1656 | 1838 | 2258 | 2685 | 2854 | 1572 |
| HyperLogLog | 259 | 296 | 349 | 477 | 512 | 512 | 512 | 256 |
| open | 259 | 296 | 356 | 512 | 512 | 512 | 512 | 256 |
| sealed | 493 | 530 | 590 | 592 | 592 | 592 | 592 | 592 |

Flajolet-Martin needs three to five times the witnesses, and has a bad patch near 200, where its two estimators meet.
Moving the switch either way made that worse. HyperLogLog is as good as the open sketch for large counts, but neither
bucketed sketch is exact for small ones, or can name every matching host. The sealed sketch is exact only to about 140,
where the open one is to 255, since the roll call takes most of its room. For common questions it is the best, because it
counts the agents under its cutoff instead of estimating them. The others could borrow that.

## Hiding does

![Detection against hidden share](plots/detection-against-hidden-share.svg)

Flagged (%), with 4,000 matches:

| Hidden (%) | 0 | 2 | 4 | 5 | 6 | 8 | 10 | 12.5 | 15 | 17.5 | 20 | 25 | 30 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Flajolet-Martin | 0.75 | 1.8 | 2.6 | 3.8 | 5.6 | 10.3 | 17.1 | 29.1 | 44.4 | 61.5 | 78.2 | 95.5 | 99.8 |
| HyperLogLog | 0.55 | 1.4 | 3.2 | 4.9 | 6.4 | 12.0 | 20.4 | 34.6 | 52.0 | 69.4 | 85.4 | 98.0 | 100.0 |
| open | 0.70 | 1.6 | 4.0 | 5.6 | 7.3 | 13.2 | 22.2 | 37.0 | 57.4 | 75.1 | 88.3 | 98.7 | 99.9 |
| sealed | 0.00 | 0.55 | 22.9 | 51.0 | 77.5 | 98.5 | 100.0 | 100.0 | 100.0 | 100.0 | 100.0 | 100.0 | 100.0 |

Flagged or within 25% (%), if half of the matches are dropped:

| True count | 40 | 400 | 4000 |
|---|--:|--:|--:|
| Flajolet-Martin | 1.1 | 0.70 | 0.90 |
| HyperLogLog | 1.1 | 0.70 | 0.80 |
| open | 0.80 | 0.70 | 0.85 |
| sealed | 100.0 | 100.0 | 100.0 |

The open check compares two noisy estimates with the fleet, so it misses 50,000 hidden hosts (12.5%) more often than
not. It cannot see the loss of half the matches at all, since they are a tiny part of the fleet. The roll call is a list of
names, with no such noise, and whoever drops sealed matches drops called agents too.

**Corrected.** That holds only when matches are scattered and relays plan ahead. An outbreak is bunched, so its witnesses come in a burst, from a store where hardly anyone is called. Three relays that held witnesses for 40 ms and dropped any burst
left `verified, exact, 0` for 40 matches, in 60 trials of 60. The check on the complement was also weaker than these tables suggest. With 30% of hosts switched off, every answer was `suspect`, and once that was tolerated,
a hidden fifth was flagged 0 times in 60. And the answer's `silent_share` did not weigh the calls, so a hidden fifth could read as 3.5%.

## The sealed sketch against its targets

Targets are in brackets.

Sealed, honest relays, 0% offline (%):

| True count | 0 | 1 | 40 | 100 | 150 | 400 | 1000 | 4000 | 40000 | 200000 | 360000 | 400000 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| within 15% (97) | 100.0 | 100.0 | 100.0 | 100.0 | 100.0 | 99.8 | 99.2 | 99.2 | 99.8 | 100.0 | 100.0 | 100.0 |
| interval holds the truth (95) | 100.0 | 100.0 | 100.0 | 100.0 | 99.8 | 97.0 | 95.8 | 96.2 | 96.4 | 96.7 | 96.4 | 100.0 |
| names every match heard (95, to 100) | 100.0 | 100.0 | 100.0 | 100.0 | 90.1 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 |
| falsely suspect (at most 1) | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 |
| most witnesses (600) | 490 | 491 | 530 | 590 | 592 | 592 | 592 | 592 | 592 | 592 | 592 | 592 |

Sealed, honest relays, 2% offline (%):

| True count | 0 | 1 | 40 | 100 | 150 | 400 | 1000 | 4000 | 40000 | 200000 | 360000 | 400000 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| within 15% (97) | 100.0 | 97.8 | 100.0 | 100.0 | 100.0 | 100.0 | 99.4 | 99.4 | 99.8 | 100.0 | 100.0 | 100.0 |
| interval holds the truth (95) | 100.0 | 98.0 | 99.1 | 99.6 | 99.5 | 99.1 | 99.0 | 98.7 | 98.9 | 99.0 | 99.2 | 95.0 |
| names every match heard (95, to 100) | 100.0 | 100.0 | 100.0 | 100.0 | 97.0 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 |
| falsely suspect (at most 1) | 0.40 | 0.40 | 0.40 | 0.40 | 0.40 | 0.50 | 0.45 | 0.40 | 0.25 | 0.35 | 0.30 | 0.50 |
| most witnesses (600) | 476 | 477 | 515 | 574 | 592 | 592 | 592 | 592 | 592 | 592 | 592 | 592 |

Sealed, flagged suspect (%):

| Hidden, by true count | 0 | 1 | 40 | 100 | 150 | 400 | 1000 | 4000 | 40000 | 200000 | 360000 | 400000 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| a fifth of the fleet (99) | 100.0 | 100.0 | 100.0 | 100.0 | 100.0 | 100.0 | 100.0 | 100.0 | 100.0 | 100.0 | 100.0 | 100.0 |
| an eighth: 50,000 of 400,000 (95) | 100.0 | 100.0 | 100.0 | 100.0 | 100.0 | 100.0 | 100.0 | 100.0 | 100.0 | 99.8 | 99.4 | 99.3 |
| the top fifth of the ranks (95) | 99.9 | 99.9 | 99.9 | 99.9 | 99.9 | 99.1 | 99.0 | 99.0 | 98.5 | 99.0 | 98.8 | 98.6 |
| the lowest fifth of the ranks (95) | 100.0 | 100.0 | 100.0 | 100.0 | 100.0 | 100.0 | 100.0 | 100.0 | 100.0 | 100.0 | 100.0 | 100.0 |
| a fifth, graded by rank (95) | 100.0 | 100.0 | 100.0 | 100.0 | 100.0 | 99.8 | 99.5 | 99.9 | 99.7 | 99.7 | 99.4 | 99.2 |

Relays that go for the matches do best to drop only the high ranks, where a witness is least likely to be a call. We
tried 20 starting ranks, and give the worst result.

Sealed, hide-matches: flagged or within 25% (%):

| Relays own, by true count | 40 | 400 | 4000 |
|---|--:|--:|--:|
| any half (95) | 99.9 | 99.9 | 99.9 |
| the half with every match | 97.3 | 98.7 | 99.7 |

**One figure was under 95%.** With all 40 matches in the half that the relays own, it was 93.0: the top quarter of the ranks in half
the fleet held only about six calls. More calls at every scale would have cost ten witnesses for each one that lands there. So calls now
stop thinning out at the rate of 72 in the whole fleet. That adds nine witnesses to a rare question and none to a common one, and makes the
six into nine. It also took the top fifth of a rare question's ranks from 98.8 to 99.9. The price is that 150 matches are exact 90 times in
100, where they were 95. We tried no other rate.

## Relays that learn

Asked the same question again and again, relays learn who keeps testifying, and can silence just those hosts. Hardly any
are on the roll call, so each query also recalls some earlier matches. Here relays silence a fixed share of the matches,
each from the time they have seen it twice. Each figure is 200 series of 50 askings. Who is recalled is a model of the
querier's rule, and a harsh one: relays see every witness, and the querier only those under its cutoff.

Sealed, asked 50 times past relays that learn: flagged or within 25% (%):

| Matches silenced (%) | 20 | 25 | 27.5 | 30 | 32.5 | 37.5 | 50 |
|---|--:|--:|--:|--:|--:|--:|--:|
| 40 matches, 0 recalled | 100.0 | 100.0 | 4.0 | 4.0 | 4.0 | 4.0 | 4.0 |
| 40 matches, 24 recalled | 100.0 | 100.0 | 98.9 | 99.6 | 99.9 | 100.0 | 100.0 |
| 40 matches, 44 recalled | 100.0 | 100.0 | 100.0 | 100.0 | 100.0 | 100.0 | 100.0 |
| 400 matches, 0 recalled | 95.3 | 55.2 | 25.5 | 8.2 | 4.7 | 4.0 | 4.0 |
| 400 matches, 24 recalled | 98.1 | 89.3 | 86.6 | 87.9 | 90.9 | 96.1 | 99.8 |
| 400 matches, 44 recalled | 99.5 | 98.4 | 98.8 | 99.1 | 99.6 | 99.9 | 100.0 |
| 1000 matches, 0 recalled | 89.8 | 53.1 | 31.0 | 14.2 | 6.3 | 4.1 | 4.0 |
| 1000 matches, 24 recalled | 92.6 | 71.8 | 62.5 | 59.3 | 62.6 | 75.0 | 94.7 |
| 1000 matches, 44 recalled | 95.1 | 86.3 | 83.7 | 85.0 | 88.2 | 95.1 | 99.8 |

**A wrong guess.** We began with 24 recalled, which notices the loss of a third of the matches 98 times in 100. But
relays need to hide only just over a quarter, and the querier cannot recall a host that was silenced before it was ever
sampled. With 400 matches that left 87%, so we ship 44, which gives 98%. **With 1,000 matches, 44 still fall short**
under this model, at 84%.

Recall is a sample, so an answer names some of the silent matches and not all, unless there are about 40.

**Corrected.** This model let the querier learn the matches as soon as the relays did. Relays that spoil the first asking learn them alone. Every later answer was then `verified` and `exact`, with 1 of 40.

Of the answers that lack a tenth of the earlier matches, those that name some (%):

| Matches silenced (%) | 20 | 25 | 27.5 | 30 | 32.5 | 37.5 | 50 |
|---|--:|--:|--:|--:|--:|--:|--:|
| 40 matches | 100.0 | 100.0 | 100.0 | 100.0 | 100.0 | 100.0 | 100.0 |
| 400 matches | 99.9 | 100.0 | 100.0 | 100.0 | 100.0 | 100.0 | 100.0 |
| 1000 matches | 99.7 | 99.9 | 99.9 | 99.9 | 99.9 | 100.0 | 100.0 |

## A count that was too high

A fault check met a `suspect` count of 1,391, with the interval 509 to 4,284, when 213 matched. Those figures fit four matches in a narrow
wave, scaled up when time ran out. Such a sample is unbiased, but it is wild, and the reason said only that the count might be low.

We could have widened the interval, but an analyst reads the count. We could have made it null, but the matches are real, and are named.
So a sample that was cut short with under 100 matches is not scaled up: the count is the matches that were heard, the interval starts
there, and the reason says so. The count is null only when nobody at all was heard, where it used to be 0.

## Not measured

These relays fix their plan before they see a query's witnesses, except for where the cutoff would fall. Offline hosts
are independent of each other and of the question. Relays that know from outside which hosts match are beyond any of this.
