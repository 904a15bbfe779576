# Lying relays, against the whole system

We attacked the first design with six hostile modes, and judged that it met its targets. **It did not:** those attackers were too weak, and better ones erased whole outbreaks.

*This describes the first design (commit `511407e`), which [receipts](receipts.md) replaced. Its commands run at that commit.*

[hiding.md](hiding.md) has the same figures for receipts.

[The sketch's figures](sketches.md) are 2,000 trials each, but have no links, waves or blame in them, and their relays fix a plan in
advance. Here the links and blame are added, and then hostile relays that run the real protocol and react to it, under `tallyproof-lab attack`.

## The attackers

Each wraps the shipped relay and keeps its key. We tried to make each as strong as we could.

| Mode | What makes it strong |
|---|---|
| `drop` | Passes queries down, so that nobody covers for it, and claims to have heard itself and everyone below. |
| `stall` | Asks only the scouts, who would give it away, and lets a witness up every 18 ms so that there is never a lull. |
| `forge`, `replay` | Answer the moment a wave arrives, ahead of any real witness, for the lowest ranks. With nothing recorded yet, `replay` invents. |
| `hide-matches` | Hides the top ranks, and agents that keep testifying. Keeps hiding those that it has never let through, whom nobody can recall. Takes repeats as a sign of alarm, and gives back until they stop. |
| `frame` | Accuses with invented, spoiled, stale and valid reports, impersonates, forges bulletins, and denies having heard anyone. |
| `flood` | Sends what passes the MAC and fails only a signature check, and signs nothing that could convict it. |

## Thousands of trials, on the shipped layout

The simulator needs several CPU-seconds for a question at 400,000 agents. So these trials keep the shipped layout, ranks, calls, count, roll call and
rules of blame, and model only the links (`experiments/src/network.rs`): the same copies and routes, with no clock. Every hostile relay drops everything, which we
took for the most that any mode can do to a count. That was wrong: dropping everything is the easiest attack to notice, and [dropping only a burst](receipts.md#the-problem) went unseen. Each figure is 2,000 queries, each with new hostile relays, and targets are in brackets.

    git checkout 511407e    # the study needs that protocol
    cargo run --release -p tallyproof-experiments lying-relays    # about 30 CPU-minutes

| True count | 0 | 1 | 40 | 100 | 400 | 4000 | 40000 | 200000 | 400000 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| honest: verified and within 15% (97) | 100.0 | 100.0 | 100.0 | 100.0 | 99.8 | 99.2 | 99.8 | 100.0 | 100.0 |
| honest: exact and right (95, to 100) | 100.0 | 100.0 | 99.7 | 99.4 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 |
| honest: at most 600 witnesses (100) | 100.0 | 100.0 | 100.0 | 100.0 | 100.0 | 100.0 | 100.0 | 100.0 | 100.0 |
| honest: suspect (at most 1) | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 |
| 2% offline: suspect (at most 1) | 0.40 | 0.40 | 0.40 | 0.40 | 0.50 | 0.40 | 0.25 | 0.35 | 0.55 |
| a tenth of the relays hostile: verified and within 15% (95) | 100.0 | 99.9 | 100.0 | 100.0 | 99.8 | 99.2 | 99.7 | 100.0 | 100.0 |
| the lowest relays drop a fifth: suspect (99) | 100.0 | 100.0 | 100.0 | 100.0 | 100.0 | 100.0 | 100.0 | 100.0 | 100.0 |
| upper relays drop an eighth: suspect (95) | 100.0 | 100.0 | 100.0 | 100.0 | 100.0 | 100.0 | 100.0 | 100.0 | 100.0 |
| one path, one top relay drops: suspect (95) | 100.0 | 100.0 | 100.0 | 100.0 | 100.0 | 100.0 | 100.0 | 99.7 | 99.0 |
| … and it alone is named (95) | 100.0 | 100.0 | 100.0 | 100.0 | 100.0 | 100.0 | 100.0 | 99.7 | 99.0 |

Blame takes a series of questions, so these are 500 series of 100. An answer is given credit only for the queries that began three or more before it.
The last two columns are means for a series.

|  | Droppers over 1/80 of the fleet, named within 10 | In the lowest layer, within 100 | Honest relays ever named in 100 | … in the last answer |
|---|--:|--:|--:|--:|
| nobody lies, counts from none to all |  |  | 0.00 | 0.00 |
| nobody lies, rare questions |  |  | 0.00 | 0.00 |
| nobody lies, common questions |  |  | 0.01 | 0.00 |
| one in each layer drops, counts from none to all | 500/500 | 500/500 | 0.00 | 0.00 |
| one in each layer drops, rare questions | 500/500 | 500/500 | 0.00 | 0.00 |
| one in each layer drops, common questions | 500/500 | 500/500 | 0.01 | 0.00 |
| a sixteenth drop, counts from none to all | 1000/1000 | 92267/92267 | 0.00 | 0.00 |
| a sixteenth drop, rare questions | 1000/1000 | 92267/92267 | 0.00 | 0.00 |
| a sixteenth drop, common questions | 1000/1000 | 92267/92267 | 0.00 | 0.00 |
| a tenth frame, counts from none to all |  |  | 50.88 | 6.11 |
| a tenth frame, rare questions |  |  | 11.99 | 2.86 |
| a tenth frame, common questions |  |  | 72.87 | 15.06 |

With three layers of relays (`max_children` of 100), which have twenty times as many large droppers to name, **it is not quite all**. Of 10,000 that a sixteenth
of the relays come to, all were named within 10 questions if some were rare, but 9,984 if all were common. A common question gives a relay with 5,000 agents
below it two or three witnesses to carry. All 83,792 in the lowest layer were named.

Forgery needs real signatures, so it is simulated. With a tenth of 3,000 relays forging or replaying, on four seeds of three questions, 1,199 of 1,199 with
an honest path above them were proven, and no other relay. Four questions past 300 relays in `frame` proved none.

    tallyproof-lab attack --simulated --questions 3 --seed 1 forgers

## Results at 400,000 agents

"Running" is the Larkspur lab on 24 cores of a machine whose other 8 were busy, with fresh seeds and three analysts who each ask as soon as they are answered.
It is commit 81e3928, but for two thirds of `hide-matches`, at 6a93aac. All the trials take about 21 minutes. "Simulated" is the same trial on virtual time, at 7dd3e52.
A hundred questions confirm a rate, and cannot tell 99% from 100%.

    tallyproof-lab attack && tallyproof-lab attack --paths 1 subtree

| Trial | Target | Running | Simulated |
|---|---|---|---|
| Honest relays: verified, saved and within 15% | 97% | 99/100; 439/440 | |
| … counts up to 100 exact, with their hosts | 95% | **35/37**; 159/160; 200/200 | |
| … most witnesses | 600 | 592 | |
| … falsely suspect; and with 2% offline | 1% | 0/740; 0/100 | |
| 32 hostile agents: good answers; relays proven | | 100/100; 0 | |
| A fifth of the fleet dropped: suspect | 99% | 100/100 | |
| The top fifth of the ranks dropped: suspect | 95% | 100/100 | |
| One dropper with `--paths 1`, over 53,321 hosts: suspect; it alone named | 95% | 100/100; 100/100 | |
| 20 top relays drop 69,364 hosts, with three paths: suspect | 95% | 100/100 | |
| `hide-matches` on half: flagged or within 25% (40, 400, 4,000) | 95% | 101/101, 100/100, 99/99 | |
| … asked 50 times (40, 400) | 95% | 49/50, 48/50 | |
| … names silent matches, or lacks a tenth of the earlier ones at most | 95% | 50/50, 48/50 | |
| A tenth of relays in all modes: good answers | 95% | 100/100 | 996/1,000 |
| … forgers and replayers proven, of those with an honest path up | all | 67/67 | 134/134 |
| … honest relays proven; and with a tenth in `frame` | 0 | 0; 0 | 0; 0 |
| … honest relays suspected in the second half; and in `frame` | | 2; 77 | 6 and 0, in two runs |
| Masked droppers over 5,000 agents, named within 10 questions | all | 2/2 | 2/2 |
| … in the lowest layer, within 100 | all | 185/185 | 186/186 |
| 21 stores cut off or hidden, nobody asking: all listed within | 60 s | 39 s | |

**The first run missed on exact counts,** with 35 of 37, and did not record what was wrong with the two. We then asked 360 more, in the same mix and alone (`small-counts`), and
one was a host short. That makes 394 of 397, close to the model's rate. We found no cause for the two but chance.

**Relays that learn are the closest call.** They were flagged 89 times in 100, and the counts that they got verified averaged 34 of 40 and 335 of 400. The other hiders'
averaged 37, 395 and 3,920. There is one series for each count, since it must be asked one question at a time, and the hider keeps each answer open for 4 s.

**Corrected.** The `hide-matches` rows show little. That mode hid at most 22.5% of the matches, and the target allowed 25%, so it was too weak to fail its own trial. Relays that spoiled one asking, and then dropped whoever had testified in it,
got a `verified, exact` 1 of 40 from every later one. And 18 relays that dropped bursts erased 798 matches. Both attacks are now `tallyproof-lab attack erase`.

With two layers, only top relays have 5,000 agents below them, so a run has just two large droppers. And the fewest top relays that own an eighth of the fleet own rather more:
[sketches.md](sketches.md) has exactly an eighth.

Two misses on earlier commits, with three layers, are gone. `hide-matches` once scored 20/34, 19/33 and 19/33, which we put down to refusals: its repeats made the queriers close
their window on new questions. And large droppers were named in time 19 times in 20, under rules that have [since changed](#what-the-attacks-changed).

## Results on smaller fleets

These are from earlier commits, and a busy machine.

| Trial | Fleet | Result |
|---|---|---|
| `hide-matches` on half: flagged or within 25% | 40,000, running | 34/34, 33/33, 33/33 |
| A fifth of the fleet dropped: suspect | 20,000, simulated | 100/100 |
| The top fifth of the ranks dropped: suspect | 20,000, simulated | 99/100 |
| A subtree behind 11 relays (22% of this fleet): suspect | 20,000, simulated | 100/100 |

The same question asked 50 times past `hide-matches` on half of the fleet, at 20,000 agents, simulated, four series each:

| Matches | Recalled | Flagged or within 25% | Flagged | Mean verified count | Names silent matches |
|--:|--:|--:|--:|--:|--:|
| 40 | 24 | 195/200 | 30 | 36 | 118 |
| 40 | up to 44 | 197/200 | 21 | 36 | 114 |
| 400 | 24 | **179/200** | 44 | 357 | 143 |
| 400 | up to 44 | 196/200 | 26 | 376 | 102 |

The hider is seldom flagged, because it backs off, and it takes up to a tenth off the count. An answer names silent matches only
when the hider is still holding back one that was recalled.

## What the attacks changed

**Recall.** 24 recalled hosts were too few, as above. More had to fit in the same room, so three-byte tags became
48 slots of two bytes. Our first version, which the table measures, gave each agent two slots and took
the first that was free. That could leave out some of even 18 matches, and a test noticed. Now there are three, and agents move aside.

**Vouching.** Parents say whom they have heard, and we believed anyone. One dropper at the top vouched for all below it, and none of
nine droppers in the lowest layer was ever named. Now a relay must have sent a witness first, and cannot vouch for itself or its peers.

**A race for the second asking.** One answer in every series of 50 lacked earlier matches and named none. The notes on who had matched left with the answer,
so a script that asked again at once, at another querier, got there first. A new question's matches are now passed on when most of its last wave is in.
Simulated at 10,000 agents, answers that name some or lack a tenth at most went from 98 of 100 to 100.

**Whose word names a dropper.** It took four tries.

| Rule | Honest relays suspected, a tenth hostile | Large droppers in 10 | Lowest in 100 |
|---|--:|--:|--:|
| Any one parent (simulated) | 59 | 20/20 | 167/167 |
| Two parents, chosen in turn (running) | 3 | 19/20 | 166/168 |
| The same, but a query on every path counts for all its parents, and one parent is believed after a long run (simulated) | 4 | **18/20** | 169/169 |

So fewer false suspicions were bought with slower naming. With a tenth of the relays in `frame`, the second rule still had 13 honest relays suspected at some time. None was ever proven.

We guessed that the large droppers got away because their reports went to other droppers. That explains the misses in the lowest layer, and few of the others.
The real cause was that blame looked only along each witness's three chains, even when it had been sent up every path, and so threw away two thirds of the evidence.
A relay that had to report to all its parents now answers for every witness below it, and the word of all the parents that work is enough. In the model, with three layers,
a sixteenth dropping and 100 series of counts from none to all:

| Rule | Large droppers in 10 | Lowest in 100 | Honest relays ever suspected, if a tenth frame |
|---|--:|--:|--:|
| The third | 1,972/2,000 | 16,656/16,726 | 74.9 |
| … and a parent that is itself named need not agree (the guess) | 1,977/2,000 | 16,724/16,726 | 74.9 |
| … or instead, blame on every path that was used | 2,000/2,000 | 16,726/16,726 | 75.0 |
| **Both** | 2,000/2,000 | 16,726/16,726 | 75.0 |

We took the first change out again as useless, and put it back when two layers of relays and only common questions left 72 of 92,267 unnamed without it.
The false suspicions are mostly of relays with two framers for parents. They come and go, and shut nobody out, but we have not found a cheap way to be rid of them.

The simulator's seeds found [other faults](simulator.md). [The threat model](../docs/threat-model.md) says what remains possible.
