# An independent audit under faults

Someone who wrote none of the code records what clients send and get back while nodes fail, and holds that record against each promise, with programs of their own.
No run gave a false witness, a late reply or a lost answer, but an attack on the outage sample got a wrong `verified` count, which is fixed; [promises.md](../docs/promises.md) has the verdicts.

**The problem.** [The project's own check](checking.md) shares code with what it checks, and was written by those who know which faults the design expects.

## At Larkspur

The recorder and the checker are new Python, kept out of the repository, so these exact runs cannot be repeated from it. They use `tallyproof-lab up --churn 1`, `inventory` and `fault`, and the API.
The checker follows [protocol.md](../docs/protocol.md), which needed no correction. It works out every match from the inventory, and who was away from the lab's formula for churn.
So besides signatures, ranks, count and status, it requires that the matching receipts be **exactly the matches that were heard**, and that every host that was down be listed.

Analysts come at random, 110 a minute, with bursts of 30 and 50. Half use a key, and fail over, race or repeat under it. A tenth ask for groups, and 6% for a census. Every 3 s ten hosts start to match a question, and ten stop.
Each scene of about 10 s plants an outbreak of 3 to 3,000 hosts, two times in three bunched in a few stores, and pairs a fault of the fleet with one of the queriers.

| Victims | Faults |
|---|---|
| The leader | Killed: alone, after a burst, or with its successor. Paused. Isolated. Cut from its peers, or from all top relays but one. Restarted on an empty disk, or one from before a revocation. |
| Queriers | Three save alone, and two of those lose their disks. All five are killed. At the end every answer and its evidence is read from all five. |
| Relays | A tenth killed or paused, or two top ones killed. Hostile in all 13 modes: as a tenth that leaves each store a path, as the owners of the outbreak's stores, or of a fifth of the fleet. |
| Hosts | 2% switched off. 0.4% or 5% unplugged, with half of one of the outbreak's stores. Three stores dark, or a tenth. Three LANs in ten broken. |

To see that the checker can fail, we doctored a record in 14 ways, and it reported each: a match left out, a host twice, a host that does not match, a halved count, a dead host unlisted, a hidden fifth `verified`,
a stale answer, a late one, a false signature, an honest relay convicted, two answers under a key, a changed read, a false 404, and a revoked token let in.

| Commit | Agents | Requests | Faults | Load average, median and peak | Wrong or lost | Over 5 s | Due, and not verified and saved |
|---|--:|--:|--:|---|--:|--:|--:|
| `84d62bd` | 400,000 | 1,451 | 75 | 158, 384 | 0 | 0 | **370 of 675**, with [two cores taken](#what-misled-us) |
| `38cdd80` | 30,000, at 300 a minute | 2,599 | 66 | 181, 287 | 0 | 0 | 21 of 1,257 |
| `38cdd80` | 400,000 | 1,467 | 79 | 177, 306 | 0 | 0 | 12 of 590 |

The load is on 32 cores, and includes the lab's own processes. The last two runs overlapped for three minutes. An answer is due if its querier is under no fault, three are ready, every store has an honest, live path,
and at most 1.2% of the hosts are unplugged. In the last run a due answer took a median of 0.75 s, and a p99 of 2.7 s. "Wrong" means that a promise about an answer's contents was broken.

### The misses

| At 400,000 | At 30,000 | Why the answer was `suspect` |
|--:|--:|---|
| 6 | | An earlier match had been unplugged, and the count was 5. The alarm is right, and promise 6 now makes that exception. |
| 4 | 1 | Many hosts had just stopped, and their notices were not yet in force. |
| 2 | 20 | **A false alarm that earlier matches had gone silent together.** No more were unheard than churn explains, and in the larger run it lasted 23 s. Queriers had [passed crashed hosts from one question to another](earlier-matches.md), which is since fixed. |

Two more results keep the promises, but a reader should know them.

- **Four counts were a `verified` 0 for 10 matches.** Hiders owned every path to the outbreak's two stores before anybody asked. This is [a known limit](../docs/threat-model.md#hiding): the stores were listed, and the interval held the truth.
- **One `verified` answer listed four stores as unheard, though each had a live relay,** and named those relays. It was asked as a tenth of the relays were killed, and lacked no match. Another, just as an isolated querier rejoined, listed two.
  Ten such kills in the tests' fleet did not repeat it. Starved relays may be the cause, but **we did not find it**. In all, 41 of 109,615 unproven namings had no fault at that relay, its parents or its stores.

## Attacks on the changes since `c0e1a8f`

These ran in the tests' fleet in memory, with 2,400 to 12,000 agents. Those on earlier matches were tried both scattered and bunched. Each fix has a test that failed before it.

    cargo test -p tallyproof-protocol --test fleet -- cure drops_other_parts

| Strategy | Before | The rule now |
|---|---|---|
| **Hide the rest at a cure.** 30 of 40 matches are cured, relays hide the other 10, and the analyst rewords the question. The cured hosts made it look unrelated. | `verified, exact`, **0 of 10**. Also 0 of 100 that were left of 500. | A question that reads the same facts and matches no other host overlaps wholly. `suspect`. |
| **Wait for a new leader.** 490 of 500 are cured, and the question fails on one host. Followers then forgot nobody, so chance explained 10 silent hosts. | `verified, exact`, **0 of 10** | They excuse the hosts that were cured or failed, and judge the others apart. `suspect`. |
| **Get matches excused.** Relays silence 1.9% of the fleet for the one query that finds 481 of 500 cured, and the other 19 for good. | `verified, exact`, **0 of 19** from then on, and with an interval of 0 to 0 if reworded | An excuse lasts only while the fleet's silence explains it. `suspect` once the cover ends. While it lasts, this is [a limit](../docs/threat-model.md#hiding): they look just like crashed hosts. |
| **Give up routes slowly.** One top relay of three drops two other parts in each sweep, which is just heavy loss, at 300 questions a minute. | 13 of 60 took over 1.5 s, and the longest **2.7 s** | Loss that lies behind one relay changes routes, and not the rate. At most 0.44 s. |

The first rule has a price: while a store with earlier matches is dark, a count of 0 on the same facts is `suspect`. These got no wrong answer, no refusal, and no wait over 1.2 s:

| Strategy | Result |
|---|---|
| One top relay drops every first trip and rescues the retries, spoils every tag, or is 150, 400 or 900 ms late. | 240 of 240 right, within 0.76 s. |
| It passes on two or seven other parts late in each sweep. | 90 of 90 right, within 0.94 s. |
| It invents 2,000 orders, numbered so that each gets [a late copy](bursts.md). | Its child sent 21 times the bytes, where it sends 17 times without late copies, and stopped after 0.1 s. Most is the sweep, which the child appends. |
| A stolen agent gives notice, and then answers every second sweep, or claims to match and never signs. | 120 of 120 right, within 0.97 s. |
| A fleet of 300 parts comes back from total silence, with a top relay dropping and two of a store's relays dead. | 4 of 4 right, within 1.2 s. |
| A top relay drops the witnesses of half of the relays below, while none, one or both of the other two are dead. | 0, 0 and **33 honest relays were named without proof,** in three seeds of 30 questions, and none was convicted. That is [the known price](naming-relays.md) of naming masked droppers. |

## Attacks on the changes since `51e0f21`

These ran in the tests' fleet in memory, with 1,200 to 6,000 agents, from one seed unless more are given. Each fix has a test that failed before it.

    cargo test -p tallyproof-protocol --test fleet -- feigned too_small answered_early

| Strategy | Before | The rule now |
|---|---|---|
| **Feign an outage.** Relays keep back many receipts until the querier asks only its sample, and then hand them in. The trip that asked the sample passed for the last turn, so a store's one honest relay was never asked. | `verified, exact`, **0 of 2**, whenever they came within 200 ms | Turns are counted, and not trips. 2 of 2. |
| The same, just as time runs out. The batch had been marked complete during the outage. | `verified, exact`, **0 of 2** | It is incomplete again while a turn is owed. |
| **A small outage.** Just over the tolerance is missing, which ended the turns, but too few to make the answer `suspect`. | `verified, exact`, **15 of 40**, each with an honest path | Only an answer that would be `suspect` may skip a turn. 40 of 40 without loss. At 20% loss it was 39, since a host with one path is [sometimes unheard](../docs/threat-model.md#hiding). |
| Keep one question of a batch open. The others are answered early, with the last sweep's unheard stores. | They named the honest relays of a store that they had heard, and not those of a dark one | They use their own. |

The missing hosts were always listed as unheard. These got no wrong answer:

| Strategy | Result |
|---|---|
| Two of three top relays pass receipts, so stay the working routes, and drop the witnesses of a quarter of the relays. | **14 honest relays were named without proof,** in six seeds of 100 questions. With random routes 7 were. That hostile parents can do so is [a known limit](../docs/threat-model.md#blame), but it has become easier. |
| Those two trickle all replies, to fill the window and keep queries busy, at 600 a minute and in bursts of 64. | 228 of 228 right, and none refused. At that rate the median wait rose from 0.4 to 1.5 s. The longest was 2.7 s. |
| A store's three relays trickle, or withhold its witnesses, under the same load. | None refused, and at most 2.2 s. Every match that was lacking was listed. |
| One top relay drops all, a third or an eighth of its parts, and answers each retry with an empty aggregate or a replayed receipt, to be the rescuer. | 60 of 60 right, within 0.9 s. It did get the rate limit cut, and the median wait was back at 0.41 s after 14 questions. |
| One top relay withholds every witness. | 100 of 100 right, and no honest relay named. |

## What misled us

- *Something in the protocol loses 6% of the fleet for minutes.* In the first run the last 25,000 hosts came and went, 12,500 at a time. The lab pins each process of agents to a core, and those two are on cores 30 and 31.
  [A trial of the demo](newcomer.md) was pinned to the same two at about that time. The second run had no such loss. We did not trace each of the 370 misses.
- *Repeats under a key get different answers.* Our clients changed tokens between repeats, and a key belongs to its token. Only the API's description said so, and now [storage.md](../docs/storage.md) does.
- *Honest relays are convicted.* Our first rule forgot a forger 5 s after `heal`, but a proof can outlast that. Every relay that was proven had forged.

## What this audit did not check

Enrolment, roles, backups, retention, key rotation, monitors, indicators, real agents, the console, `ask`, `verify`, `only_if_saved`, bursty loss, duplication by links, hostile agents, damaged or full disks, clock jumps and power cuts.
Nor revoked hosts, the secrecy of questions, the registry's own signature, or the bytes of a proof. Intervals were held against the running matches, and not worked out again.
Requests to a querier that was dead or frozen are not held to 5 s. The attacks above did not run on real sockets.

## The audit before, up to `c712339`

It ran 15,000 agents, and found no wrong count and no lost answer.

### The method

The recorder and the checker are plain Python, and were kept out of the repository, so these exact runs cannot be repeated from it. They make their own inventory of 15,000 hosts,
and so know every true match. They use `tallyproof-lab up` and `fault`, the API, and the commands that revoke and verify. Links lose 20% and duplicate 2%.

Analysts come at random, 420 a minute. Half use a key, and fail over, race or repeat under it. Questions match from no host to all of them, and every 3 s ten hosts
start to match a much-asked one while ten stop. A querier that returns or is cut off is at once asked for the newest answers and keys, and shown a revoked token.

Each scene of about 10 s pairs a fault of the queriers with one of the fleet, at random. At the end a process of agents is killed, everything is restarted, and every answer is read from every querier.

| Victims | Faults |
|---|---|
| The leader | Killed: once, in turn with its successor, or just after a burst of 50. Paused for 0.3 to 6 s. Isolated: alone, with a peer, or with some relays. Cut from its peers, from all top relays in either direction, or from all but one. |
| Disks | The leader returns with an empty one, or one from before a revocation, or an old one while isolated. Three save alone, and then two of those lose their disks. Three are killed, or all five. |
| Relays | A tenth killed or paused, or two top ones killed. Hostile in ten modes. Droppers own every path to a fifth of the fleet. |
| Hosts | Dark stores, up to a fifth. Hosts switched off or unplugged. Half of the LANs broken. A process of 1,000 agents paused. |

The checker verifies every signature and proof, and works out ranks, count and status, from [protocol.md](../docs/protocol.md), which needed no correction.
Since it has the ranks, it can require that **every true match in the sample** is counted or listed, which is far stricter than 15%.

To see that it can fail, we planted ten violations in a record: a match left out, a host twice, hosts that do not match, a late reply, an answer from before the question, a false signature,
an honest relay convicted, two answers under a key, a false 404, and a revoked token let in. It reported them all.

### The runs

| Commit | Scenes | Requests | Faults | Load average, median and peak | Wrong or lost | Over 5 s | Due, and not verified and saved |
|---|---|--:|--:|---|--:|--:|--:|
| `a9afbbf` | all | 3,024 | 61 | 42, 71 | 0 | 0 | 33 of 1,340 |
| `a9afbbf` | the leader's links | 1,340 | 24 | 23, 41 | 0 | 0 | 73 |
| `8904c0f` | the same | 1,270 | 24 | 25, 290 | 0 | 40 | 84 |
| `8904c0f` | all | 2,496 | 60 | 30, 290 | 0 | 36 | 55 |
| `8904c0f` | all, twice | 4,800 | 119 | 59, 429 | 0 | 28 | 115 |
| `8904c0f` | ten bursts, each with the leader killed | 1,662 | 12 | 49, 55 | 0 | 0 | 0 |
| `6ceabb7` | all | 2,509 | 61 | 33, 48 | 0 | 0 | 31 |
| `c712339` | all, nearly twice | 4,505 | 108 | 57, 78 | 0 | 0 | 82 |

An answer is due if its querier is under no fault, three are up, and every store has an honest, live path. The first row leaves out the requests to a querier that [we had killed by accident](#wrong-guesses).

### What it found

1. **A leader that lost the relays in mid-sweep kept everybody's questions for 4 s,** and answered them as `suspect`, mostly with no count. It handed questions back only if no open batch
   had heard anybody, and the batch from before the cut stayed open until its deadline. The existing test cut an idle leader, so it passed. Since `8904c0f` it is enough that one batch has heard nobody, and the others nobody lately.
   In four such cuts, 32 due answers were missed before. Afterwards two were, both being collected at the moment of the cut, and 24 more during the stall of item 3.
2. **A leader that reaches one top relay of six goes on sweeping for all,** and lacks 9 to 17% of the fleet. Every answer is `suspect` and lists those hosts, though any other querier would have heard them.
   Sweeping again for each `suspect` answer would multiply the fleet's work just when it is hurt, so the leader now [gives way](failover.md) instead.
3. **Starvation costs time, and the 5 s limit with it.** Other work took the load average from 15 to 290 within seconds, during two runs at once, and both recorders stood still for 2.5 to 3 s.
   Later it went to 429, in a third. All 104 late replies are from those times. None was wrong.
4. **Restarted queriers refuse until they have caught up,** as [storage.md](../docs/storage.md#when-something-fails) says. That took about a second once enough of the others were in reach.
5. **`census` and `group_by` in a request were ignored,** like any unknown field. [Both have since been built](../docs/census-and-groups.md).
6. **A batch gave up as soon as half of its witnesses were in, though the rest were still coming.** After one burst with the leader killed, 24 answers were `suspect` within 1.9 s, with up to half withheld.
   Ten more bursts did not repeat it, but a test with slow agents did: 120 of 240. Since `6ceabb7` a batch waits while an eighth of what is awaited arrives in each timeout.
7. **In the last run, a burst with the leader and two top relays killed left 19 answers `suspect` at their deadline,** most with thousands of hosts unheard. The load average was about twice the cores.
   We did not find the cause. The four other queriers all sweep at such a moment, which may be too much for a busy machine.

`tallyproof-lab check --agents 3000` also kept its six promises through 201 faults at `a9afbbf`, and through 200 faults and 1,780 questions at `6ceabb7` (seed 370083067, with no clock jumps).
`ad57680`, which gives calls to a busy leader more time, came after the last run, and was not audited.

### The last run's misses

At `c712339` the five promises were kept, but 82 answers that were due were `suspect` or refused. None gave a wrong count, or lost or changed a saved answer.

| Answers | Cause | Since then |
|--:|---|---|
| 28 | The leader reached only one of the six top relays (item 2). | It [gives way](failover.md) to a querier that reaches more. |
| 21 | Three queriers were up, but one had just restarted (item 4). | [Unchanged](failover.md#three-queriers-up-one-of-them-restarted), since no weaker rule is safe. |
| 19 | A burst of 50, with the leader and two top relays killed (item 7). Five had no count. | [Three causes were found](failover.md#a-burst-with-the-leader-and-two-top-relays-killed). |
| 12 | Many hosts had stopped, and their notices were not yet in force. | |
| 2 | They lacked 4 witnesses of 39, just after paused relays and a paused leader were resumed. | |

Within 2 s of a querier's or a store's return, 628 of 650 due answers were verified and saved. At other times 1,266 of 1,326 were. The wait for a due answer had a median of 0.67 s and a p99 of 4.1 s.

The run had 37,936 reads and 125 changes of facts. Its 2,984 pieces of evidence held 806,500 witnesses. `tallyproof verify` agreed with the audit's checker 129 times in 129.
A revoked host was left out of 1,887 of 1,887 answers, and a dark store was listed 1,838 times in 1,838.

### Wrong guesses

- *A paused leader crashes.* In the first run one died 2 s into its pause, and logged nothing. The shell that had started the recorder ended at that moment, and a stopped `sleep` that it had started died in the same way.
  So 95 requests found its port closed. No paused querier died in any other run.

### Round 1

Four audits by the same method, at 400,000 agents and 50 questions a minute, are in this file at commit `511407e`. They found nothing false verified, and nothing saved lost or changed.
But their relays did not aim at an outbreak, and [ones that did](receipts.md#the-problem) got a `verified` 0 for 40 matches.
They did find that a repeat at a cut-off querier could get another count, which [now gets a 503](idempotency.md), and that bursts were refused.

### Not checked

Fleets of over 15,000 agents. Enrolment, roles, backups, retention, real agents' facts and LANs, the limits on a question's cost, the console, `ask`, `only_if_saved`, bursty loss, hostile agents, damaged or full
disks, clock jumps and power cuts. Nor the secrecy of questions and verdicts, the registry's own signature, who is named without proof, or that a store in reach is never listed as unheard.
`interval` was held against the truth, but not worked out again. Counts are held against the matches that had an honest, live path, so how much a hider can take off a count is for [`attack`](hiding.md) to say.
Requests to a querier that was dead or frozen at the time are not held to 5 s.
