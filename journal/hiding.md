# Hiding, against receipts

We judge an answer by what it lists as well as by its count, and attack it with relays that run the shipped code and know how it decides.
No match vanished without a trace in any run, but on a starved machine many questions were refused, and **the targets for speed at 400,000 agents are not shown.**

## How it was measured

`tallyproof-lab attack` has the trials, and [the lab's guide](../docs/lab.md#attack-it) the modes. Every run has 20% loss and churn. The protocol was being tuned meanwhile, so the runs
span several commits, up to "Probe a large outage". All ran on 32 cores that other work kept full, at load averages of 100 to 1,600.
That does not touch the simulated figures. It does touch every running figure for time or refusals.

An outbreak gives four answers, so 1,008 simulated answers are 252 independent trials. On the running lab each question is asked five times at once, so 100 answers
are only five outbreaks. The thousand are for each mode, with the count, shape and gang drawn at random, and not for each combination. Some modes and figures have fewer, for lack of time.

On a small fleet one hidden store is already more than 2%, which would flatter us. So the simulated grid has 4,000 agents with 12% tolerated, and at most 800 matches.

    tallyproof-lab attack --simulated --agents 4000 --fleets 4 --threads 4 --seed 1 --questions 1000 --tolerance 0.12 --modes MODE grid

## Every mode against every outbreak

The target is that 99% are suspect, within 15%, or list all that they lack.

| Simulated | Answers | Suspect | Within 15% | Only listed | Only in the full list | Miss |
|---|--:|--:|--:|--:|--:|--:|
| `drop` | 1,008 | 892 | 16 | 100 | 0 | 0 |
| `forge` | 1,008 | 892 | 17 | 99 | 0 | 0 |
| `replay` | 1,008 | 892 | 16 | 100 | 0 | 0 |
| `hide-matches` | 1,008 | 358 | 635 | 14 | 1 | 0 |
| `hide-outbreak` | 1,008 | 978 | 30 | 0 | 0 | 0 |
| `hide-learned` | 1,008 | 984 | 24 | 0 | 0 | 0 |
| `hide-stores` | 1,008 | 918 | 15 | 75 | 0 | 0 |
| `hide-probing` | 1,008 | 840 | 133 | 35 | 0 | 0 |
| `hide-fifth` | 1,008 | 798 | 160 | 16 | 34 | 0 |
| `stall` | 144 | 109 | 35 | 0 | 0 | 0 |
| `frame` | 144 | 44 | 100 | 0 | 0 | 0 |
| `flood` | 144 | 36 | 108 | 0 | 0 | 0 |
| `duplicate` | 144 | 0 | 144 | 0 | 0 | 0 |
| All | 9,648 | 7,741 | 1,433 | 439 | 35 | 0 |

**The list was all that saved 4.9% of answers, and a tenth of those under `drop`.** Those relays need no skill: they drop stores that the trial has told them hold the outbreak, and stay under the tolerance.
The answer is then `verified`, often with a count of 0, and names the stores. `hide-outbreak` and `hide-learned` against five or more matches were suspect or within 15% in 860 of 860 each.
The intervals of verified answers held the truth every time, except under `hide-matches`: 636 of 650.

| Running | Answers | Suspect | Within 15% | Only listed | Refused, and so a **miss** | Other misses |
|---|--:|--:|--:|--:|--:|--:|
| 400,000: `hide-outbreak`, `hide-learned`, `hide-matches` | 300 | 177 | 123 | 0 | 0 | 0 |
| 40,000: the other ten | 1,000 | 585 | 278 | 20 | **117** | 0 |

The refusals were under `hide-fifth` (69), `forge` (27), `hide-probing` (15) and `drop` (6). A run of those ten at 400,000, with 13 of each question at once, was stopped
after four modes and 185 refusals. It had no other miss.

**The two attacks that beat round 1** are `attack erase`: 40 matches in one store behind its three relays, and 40 scattered ones that relays learn from a spoiled asking.
They used to read `verified, exact` with 0 and 1. At 40,000 agents, simulated, 60 outbreaks each, all 480 answers were `suspect`: first, repeated, reworded and narrowed.

## The other figures

Simulated fleets have 6,000 agents. Questions come at 200 a minute, unless the row says otherwise.

| | Target | Simulated | Running, 40,000 | Running, 400,000 |
|---|---|---|---|---|
| Honest relays: counts up to 300 exact | 99% | 1,008/1,008 | 100/100 | **97/100, 80/100, 23/100**, with 2, 20 and 60 refused |
| Exact, and lacks a match that is not listed, in any run that finished | 0 | 0 | 0 | 0 |
| Exact and right: a tenth of the relays dead | | 1,006/1,008 | 100/100 | **none answered** |
| … stalling | | 1,008/1,008, p99 3.4 s | **67/100**, 29 refused | **no host heard** |
| … flooding | | 1,005/1,008 | 100/100 | **no host heard** |
| … 100 questions in a second | | 1,004/1,008 | 100/100 | |
| … loss in bursts of 100 ms | | 937/1,008, 46 refused, 15 suspect | | |
| A dark store is listed by the first question | all | 1,008/1,008 | | 126/126 |
| … if nobody asks, within | 60 s | 34 s | | 31 s |
| … a question about it is verified | never | 0/1,008 | | 0/84, and 42 refused |
| 30% off, by store and scattered: suspect | 1% | 0/400, 0/400 | 0/100, 0/100 | |
| … p50, and by day | no slower | 326 and 326 ms, 328 | 409 and 410 ms, 429 | |
| … and a fifth hidden: suspect | 99% | 400/400, 400/400 | 100/100, 100/100 | |
| … 12,000 hosts switch off, or on | | | 17 s | |
| A fifth hidden at 12% tolerance and 300 a minute, by store and by host: suspect | 95% | 1,008/1,008 each | 100/100, 100/100 | all that were answered |
| … refused | 0 | 0, 0 | 0, 0 | **33, 63**; **41, 61**; at 2%, **57, 75** |
| … longest wait | 2 s | 0.98 s, 0.99 s | **2.7 s**, 1.2 s | **refused** |
| One stolen agent, ten modes: p99; relays convicted | 1.5 s; 0 | 0.87 s; 0 | 1.0 s; 0 | |
| One hostile relay, 13 modes, both layers: the same | 1.5 s; 0 | **1.52 s**; 0 | 1.17 s; 0 | |
| Honest: verified and within 15%; suspect; most witnesses | 97%; 1%; 600 | 400/400; 0; 600 | 100/100; 0; 600 | |
| 2% offline: suspect | 1% | 0/400 | 0/100 | |
| Top relays drop an eighth or more (30%): suspect | 95% | | 100/100 | |
| A tenth in all modes, framing, or forging: good answers; honest relays convicted | 95%; 0 | 800/800, without forging alone; 0 | 300/300; 0 | |
| … forgers with an honest path, proven | all | 8/8 | 36/36 | |
| Masked droppers named: large within 10, lowest within 100 | all | **0/4**, 12/12 | 1/1, 19/19 | |

Empty cells were not run, and nor was `--paths 1`. Simulated at 400,000 agents and 2% tolerance, a hidden fifth at 300 a minute gave 80 of 80 suspect and none refused, with medians of
0.84 s and 0.59 s. The longest wait was 1.97 s.

## What the attacks changed

**Two hosts kept a store off the list.** `hide-stores` lets two of a store's hosts through. At 20,000 agents, 40 matches read `verified, exact, 0`, with an interval of 0 to 0 and no store
listed. A store that lacks most of its hosts is now listed, and any shortfall beyond chance widens the interval. On the same 1,872 answers, this and the next two changes took those that were
only in the full list from 27 to 11, all under `hide-fifth`, and the verified intervals that held the truth from 96.4% to 99.2%.

**A silent earlier match counted as one,** whatever it was a sample of and whatever was being asked. So hiding a quarter of a large count raised no alarm, while one dark store made every rare question suspect.
Each now counts for as many as it stood for, times the overlap of the two questions. We found this and the next by reading the rule, and tests show them.

**One learned host in five passed for churn.** The hosts of a spoiled asking now count however few they are. We did not extend that to every withheld host:
at 50 questions a minute, one would die between its receipt and its witness about every 20 minutes.

**A relay could make every host a collector,** and each then polled all the others. A host that has been polled now declines.

**A large outage was asked again in full,** directly and over every route, in every trip. Now four hosts of each part are. We guessed that this was what kept a starved fleet down. It was not
all of it: the last run at 400,000 has the change, and is no better.

## What is still wrong

**A starved fleet stays down.** With nothing hidden, the same load at 400,000 agents had a median of 1.9 s in one run and was mostly refused in another, so the machine could not carry it. But it was also slow to recover
when the attack ended. In one run the queriers lost touch with each other, and then heard no host for two minutes. We have not separated the causes. The pacer forgets lateness by the batch, and starts few batches while
it is slow. A burst's first question takes a whole batch, and the rest are refused two seconds later.

**A tenth of the relays can slow everyone, by stalling.** They hand over their receipts just ahead of the other routes, so they keep their stores, and the pacer takes their lateness for congestion.

**One top relay of a small fleet carries much of it,** and the simulated p99 missed by 24 ms.

**Large droppers are not named within ten questions** that come in three seconds, on a small fleet. Blame needs several sweeps, and counts each a second after it ends. [It has since become quicker](naming-relays.md#masked-droppers-were-named-late-or-never).

**A new querier assumes bursty links,** so one agent that never signs held its first answers for 4 s. The trials now warm it up with eight sweeps first.
