# Checking the promises from outside

**The problem.** Each crate's tests were written by whoever wrote the crate, and mostly run in one process. None of them shows what a
client sees while real processes die, disks go back in time and relays lie, all at once.

**The choice.** `tallyproof-lab check` records first and judges afterwards, from the history alone ([docs/lab.md](../docs/lab.md#check-its-promises)).
Judging while running would have been less code, but then faults made by other means, such as power cuts, could not be added, and the
rules could not be tested on planted violations. No general linearizability checker is needed: an answer is written once and never
changes, so each rule is one pass. A sixth rule demands recovery, because a fleet that refuses everything keeps the other five.

**Can it fail?** Every rule has tests with a planted violation. As a control on the whole, we built a querier that trusts any two
peers after a restart. Within 75 faults the check reported 299 violations of the fifth promise (lost answers and false 404s), and two answers under one key.

## On one machine

The machine was badly overloaded throughout (load 100 to 1,000 on 32 cores), so waits and misses are worse than they should be.

| `tallyproof-lab check` | Faults | Questions | Saved | Reads | Slowest | Hiding flagged | Broken |
|---|---|---|---|---|---|---|---|
| `--agents 3000 --seed 1`, first attempt | 37 | 633 | 200 | 12,152 | | | 5 and 6: see below |
| the same again | 200 | 1,596 | 979 | 65,834 | 4,867 ms | 73 of 73 | nothing |
| `--agents 1000 --seed 2 --rate 300 --faults 250`, disks really filled | 250 | 5,101 | 3,058 | 115,245 | 4,860 ms | 157 of 157 | nothing |
| `--agents 400000 --seed 3 --rate 25 --faults 24` | 25 | 70 | 38 | 6,484 | 4,853 ms | 3 of 3 | nothing |
| `--seed 4` (10,000 agents), with the carousel | 200 | 1,747 | 967 | 67,180 | 4,866 ms | 66 of 66 | nothing |
| `--agents 3000 --seed 1`, at 5a43df5 | 200 | 1,596 | 968 | 66,721 | 4,852 ms | 56 of 56 | nothing |
| `--agents 3000 --seed 5`, at 0b309e0, on a quieter machine | 200 | 1,527 | 969 | 62,546 | 4,851 ms | 65 of 65 | nothing |

Once faults were mended, all five queriers were ready within 2.4 s. The run with 400,000 agents shows that the check works at that size, and
little else: starved of CPU, 20 of its 45 answers were suspect. The seed fixes the schedule but not the timing, so no run repeats exactly.

## With power cuts

Five virtual machines had a querier each, and six more had the relays, the agents and the client. A cut drops whatever was not synced. A
file that we appended to without syncing did lose its writes, so the cuts were real. Cuts hit one machine, two, or all five at once,
and are counted here by machine. Relays' machines kept their power, and nothing was partitioned.

| Run | Cuts | Then an empty or old disk | Saved | Lost, changed or 404 | Verified | First rule |
|---|---|---|---|---|---|---|
| 6,000 agents, `--rate 180`, and 17 pauses and full disks | 92 | 34 | 699 | 0 | 26 of 708 | broken 12 times |
| the same, disks held to 600 operations a second | 112 | 0 | 691 | 0 | 19 of 693 | broken 9 times |
| 1,000 agents, `--rate 90`, slow disks, after fix 3 | 97 | 24 | 302 | 0 | all | kept |

The third run has a lighter load than the first two, so it does not clear them. They were not repeated.

**The final code has had no power cut.** All three runs came before the last changes to the store and the protocol. We three times tried to get
machines for another, at the heavier load and with partitions, and none were to be had. A SIGKILL does not stand in for a cut, since it
keeps what was not synced.

## What it found

1. **Damage lay unseen.** A bit flipped under a running querier showed only at its next start, when two other disks had been damaged as well.
   All five then stopped for an operator. That is right, since those three might have held the only copies, so the check's premise of
   two bad disks at a time was wrong. With the same schedule, it now does what the message says, and still demands every answer back. It
   fails if an operator is needed with fewer than three damaged disks. That has not come up again, so only a planted history has exercised the rule.
   Queriers now patrol their indexes as well as their answers.
2. **Overload fed itself.** In the first two runs with power cuts, the relays' machines had one core each. After 10 s nearly every answer was
   suspect, honest relays were named as droppers, and only 16 of 2,426 questions were refused as overload. Admission has since been
   tightened. With a whole lab of 20,000 agents held to one busy core at `--rate 400`, the slowest reply fell from 13 s to 4.5 s and 389 of 553
   questions were refused at once. But 149 of the 160 that were answered were still suspect, so this is only partly cured.
3. **A read could hang for five minutes.** A querier that loses power in mid-reply never closes the connection, which a SIGKILL does. The client
   allowed every reply the time that it allows for the registry. Fixed. The hang also kept the check from renewing its connections, which then failed
   once each: a few of the first rule's violations are those.
4. **Failover needs a second.** The others are questions that took 4 s because of the overload, and whose querier died or froze near the end.
   `tallyproof ask` then exits in time with a refusal. The promise allows that, but the rule does not, and we left it strict.
5. **Three queriers up is not always enough.** One that has just restarted does not count until it has heard from three that have not, or
   from all. Meanwhile it refuses, and the others answer `saved: false`. That is the price of distrusting disks ([recovery.md](recovery.md)).
6. **A suspect count can be high.** Its reason says that the count may be low, but if time also ran out it rests on a tiny sample: we saw 1,391,
   with the interval 509 to 4,284, when 213 matched. [Since fixed](sketches.md#a-count-that-was-too-high).

Not covered: clock jumps and full disks on relays and agents, a failing fsync, and changes to the registry during faults.

## Fuzzing

[fuzz/](../fuzz/README.md) has 13 targets. Random bytes never pass a MAC, so the three that attack nodes edit real datagrams in a tiny running
fleet and sign them again. That costs speed: about 25 scripts a second, against thousands of inputs for the plain parsers.

The first 10 minutes found two faults, both in input that only a holder of the fleet key can sign. A note between queriers could claim any
duration, which overflowed a timer. A registry whose paths went round in a circle hung whoever drew a chart from it. Both are fixed.
Two later alarms were the targets' own mistakes. One took genuine evidence from an earlier build for altered, and the other
a registry's signature with a capital letter in its hex.

On the code of 963f53a, all 13 ran for 10 minutes with no failure: about 13,000 scripts for each kind of node, and from 270,000 (`facts`) to
32 million (`frame`) inputs for the others.
