# Checking the promises from outside

`tallyproof-lab check` records what clients send and get while faults strike, and judges that record afterwards. No saved answer was lost in 204 power cuts on the present design or 342 on the first, and a querier that we weakened on purpose was caught within 75 faults.

*Unless they name a later commit, the figures are of the first design (commit `511407e`) or earlier.*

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
| `--seed 2161536437`, at 68dfb23 | 201 | 1,550 | 899 | 63,728 | 4,854 ms | 55 of 55 | nothing |
| `--seed 4202229258`, at 5c8bdd4 | 201 | 1,570 | 869 | 61,229 | 4,864 ms | 64 of 64 | nothing |

Once faults were mended, all five queriers were ready within 2.4 s. The run with 400,000 agents shows that the check works at that size, and
little else: starved of CPU, 20 of its 45 answers were suspect. The seed fixes the schedule but not the timing, so no run repeats exactly.

**Corrected.** "Nothing" in the last column flatters the second promise. The rule excused a repeat at a cut-off querier that got a second count. Without that exception, a run of the same design
[had 9 such repeats and 16 unsaved answers under keys](idempotency.md#under-check).

At `14d3344`, with seed 882764316, the first five rules held through 200 faults and 967 saved answers, and the sixth was broken: a querier died while it was paused.
A stopped process runs no code, and it died in the second that the shell which had started the check in the background ended. We saw the same with a stopped `sleep`: it gets a hangup,
and its running neighbour lives. So start a long check in the foreground, or under `setsid`. Run once more that way, the same seed broke no rule.

## With power cuts

Five virtual machines of one core had a querier each, and a sixth with six cores had the relays, 6,000 agents and the client
(`up --queriers-apart`, then `check --attach --rate 180`). A cut drops whatever was not synced. A file that we appended to without
syncing lost its last writes at every cut, so they were real. Cuts hit one machine, two, or all five at once, and are counted here by
machine. The relays' machine kept its power. The ledger's code is the same in all three runs.

| Run | Faults | Cuts | Of all five; of the leader | Saved | Lost, changed or 404 | Slowest reply | Broken |
|---|---|---|---|---|---|---|---|
| `68dfb23`, 600 s | 209 | 191 | 23; 32 | 1,699 | 0 | 4,632 ms | nothing |
| `2bc10a5`, 360 s, starved | 108 | 94 | 11; 15 | 540 | 0 | 4,851 ms | nothing |
| `990801c`, 230 s, starved | 68 | 57 | 6; 12 | 313 | 0 | 4,852 ms | nothing |

In the first, 39 machines came back with an empty disk and 19 with an old one. Four times the leader went first and the rest about one to two seconds
later. The other faults were 7 partitions, 6 pauses and 5 full disks. Every question sent with failover was verified and saved.

That run was too healthy to test findings 3 and 4 below, which needed questions that take 4 s. So in the other two, the relays and agents shared one
core with eight busy loops, and the queriers' disks were held to 600 operations a second. Nearly every answer was then suspect, or refused as
overload. Their other faults were pauses. Ten requests with failover ended in time but with no querier's reply, all while every querier was down for some of it.

Three earlier runs, on older code and with the relays on six machines of one core, lost none of 1,692 answers in 301 cuts. But the two at this
load were overloaded, and broke the first rule 21 times.

### With receipts

At `84d62bd` we ran the same setting once, for 760 s, with seed 40417. **Every rule held through 236 faults, of which 204 were power cuts:** 29 of all five machines at once, and 59 of one, for 1 to 6 s.
After 11 of them the machine came back with an empty disk, and after 15 with an old one, but only if the other four were ready. The other 6 faults were pauses of 4 s.
Each machine logged the time every 40 ms, and the faults' times in the history come from the gaps. The unsynced file lost writes at all 204 cuts.

| Questions | Saved | Reads | Lost, changed or 404 | Repeats under a key; that differed | Verified counts within 15% | Slowest reply |
|--:|--:|--:|--:|--:|--:|--:|
| 3,329 | 2,166 | 115,141 | 0 | 539; 0 | 2,159 of 2,159 | 4,851 ms |

Of the 931 questions sent with failover, 908 were verified and saved. The other 23 all overlapped a power cut: 16 were refused, 6 `suspect` and 1 `incomplete`. No querier needed an operator.
No relay was hostile, so this run says nothing of the fourth promise, or of naming liars. It had no partitions or full disks.

## What it found

1. **Damage lay unseen.** A bit flipped under a running querier showed only at its next start, when two other disks had been damaged as well.
   All five then stopped for an operator. That is right, since those three might have held the only copies, so the check's premise of
   two bad disks at a time was wrong. With the same schedule, it now does what the message says, and still demands every answer back. It
   fails if an operator is needed with fewer than three damaged disks. That came up once more, at 68dfb23, and every answer came back.
   Queriers now patrol their indexes as well as their answers.
2. **Overload fed itself.** In the earliest runs with power cuts, the relays' machines had one core each. After 10 s nearly every answer was
   suspect, honest relays were named as droppers, and only 16 of 2,426 questions were refused as overload. Admission has since been
   tightened. With a whole lab of 20,000 agents held to one busy core at `--rate 400`, the slowest reply fell from 13 s to 4.5 s and 389 of 553
   questions were refused at once. But 149 of the 160 that were answered were still suspect, so this is only partly cured.
3. **A read could hang for five minutes.** A querier that loses power in mid-reply never closes the connection, which a SIGKILL does. The client
   allowed every reply the time that it allows for the registry. Fixed. Six of the 21 violations were a cousin of this: an idle connection
   to a machine that had since lost power. The client now repeats the request on a new one.
4. **Failover needs a second.** The other 15 were questions that took 4 s because of the overload, and whose querier died or froze near the end.
   `tallyproof ask` then gave up without a word from any querier. It now makes [a last call](failover-and-admission.md), which
   finds the answer if it was saved, and otherwise gets a refusal. In the two starved runs, seven requests ended with that refusal.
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

On the code of 81e3928, all 13 ran for 10 minutes with no failure, on a busy machine: about 10,000 scripts for each kind of node, and from 240,000 (`facts`) to
20 million (`evidence`) inputs for the others.

At `b5d3984`, `fuzz/run` gave all 13 their 10 minutes with no finding: over 20,000 scripts for each kind of node, and from 130,000 (`facts`) to 114 million (`frame`) inputs for the others.

On the code of 43ac938, which added pings and pongs to the seeds, all 13 again ran for 10 minutes with no finding. Each had one core at the lowest priority,
on 32 cores with a load average of about 60 to 230. `facts` ran far fewer inputs than before, and we did not find out why.

| Target | Inputs | Target | Inputs |
|---|---:|---|---:|
| `agent` | 18,958 | `relay_view` | 300,187 |
| `relay` | 19,505 | `enrolment` | 5,242,562 |
| `querier` | 16,625 | `inventory` | 1,244,158 |
| `frame` | 87,287,684 | `config` | 929,064 |
| `expression` | 6,006,392 | `facts` | 17,768 |
| `evidence` | 7,871,559 | `ledger` | 31,428,046 |
| `registry` | 24,148,348 | | |
