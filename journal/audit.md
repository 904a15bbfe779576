# An independent audit under faults

Someone who wrote none of the code records what clients send and get back while nodes fail, and holds that record against each promise, with programs of their own.
The latest run kept [every promise](../docs/promises.md#results), but attacks in memory got wrong `verified` counts in three ways, which were fixed before it.

**The problem.** [The project's own check](checking.md) shares code with what it checks, and was written by those who know which faults the design expects.

## At Larkspur

The recorder and the checker are Python, kept out of the repository, so these exact runs cannot be repeated from it. They use `tallyproof-lab up --churn 1`, `inventory` and `fault`, and the API.
The checker follows [protocol.md](../docs/protocol.md), which needed no correction. It works out every match from the inventory, and who was away from the lab's formula for churn.
So besides signatures, ranks, count, interval and status, it requires that the matching receipts be **exactly the matches that were heard**, that every host that was down be listed, and that `hidden_matches` did once match.

Analysts come at random, 110 a minute, with bursts of 30 and 50. Half use a key, and fail over, race or repeat under it. A tenth ask for groups, and 6% for a census. Every 3 s ten hosts start to match a question, and ten stop.
Each scene of about 10 s plants an outbreak of 3 to 3,000 hosts, two times in three bunched in a few stores, and pairs a fault of the fleet with one of the queriers. Every third cures an outbreak, and a quarter of the questions about one are reworded.

| Victims | Faults |
|---|---|
| The leader | Killed: alone, after a burst, or with its successor. Paused. Isolated. Cut from its peers, or from all top relays but one. Restarted on an empty disk, or one from before a revocation. |
| Queriers | Three save alone, and two of those lose their disks. All five are killed. At the end every answer and its evidence is read from all five. |
| Relays | A tenth killed or paused, or two top ones killed. Hostile in all 13 modes: as a tenth that leaves each store a path, as the owners of the outbreak's stores, or of a fifth of the fleet. |
| Hosts | 2% switched off. 0.4% or 5% unplugged, with half of one of the outbreak's stores. A quarter of an outbreak unplugged just as the rest is cured. Three stores dark, or a tenth. Three LANs in ten broken. |

To see that the checker can fail, we doctored the record in 17 ways, and it reported each. Among them were a match left out, a dead host unlisted, a hidden fifth `verified`, a false alarm,
a stale answer, a false signature, an honest relay convicted, two answers under a key, a false 404, and a revoked token let in.

| Commit | Agents | Requests | Faults | Load average, median and peak | Wrong or lost | Over 5 s | Due | `suspect`, as promise 6 allows | Missed |
|---|--:|--:|--:|---|--:|--:|--:|--:|--:|
| Just before `dbd7104` | 30,000, on 7 cores | 1,200 | 67 | 61, 81 | 0 | 0 | 559 | 43 | 1 |
| `b98a0f4` | 400,000, on 32 | 1,427 | 75 | 45, 213 | 0 | 0 | 731 | 34 | 0 |

An answer is due if its querier is under no fault, three are ready, and every store has an honest, live path. At 400,000 a due answer took a median of 0.77 s, and a p99 of 3.6 s.
A `suspect` one is allowed only if the faults that we made bear out its alarm. In 24 too many hosts were down without a saved notice, in 7 the question's own matches were down, and in 3 earlier matches of another question were unplugged.

### The misses

- **One question in a burst of 50 was refused as overload,** at 30,000 agents on 7 cores. Promise 6 makes no exception for that.
- **A leader that was paused in mid-sweep named 2,115 relays,** without proof, in a `suspect` answer. It blamed them for stores that it had had no time to hear. An unfinished query now names none for that.
  Another 14 namings had no fault at that relay, its parents or its stores. Twelve came while hosts were switching off.
- **One `verified` answer of 705 listed two stores as unheard, though each had one honest relay** beside two droppers. It was among a new leader's first, and lacked no match, but would have if the outbreak had been there.
  A question asked 70 ms later heard both. The previous audit met the like, and **we have still not found the cause**. 210 such questions to new leaders in the tests' fleet did not repeat it, and nor did losing the honest relay's first turn.

## Attacks on the changes since `c0e1a8f`

These ran in the tests' fleet in memory, with 2,400 to 12,000 agents. Those on earlier matches were tried both scattered and bunched. Each fix has a test that failed before it.

    cargo test -p tallyproof-protocol --test fleet -- cure drops_other_parts

| Strategy | Before | The rule now |
|---|---|---|
| **Hide the rest at a cure.** 30 of 40 matches are cured, relays hide the other 10, and the analyst rewords the question. The cured hosts made it look unrelated. | `verified, exact`, **0 of 10**. Also 0 of 100 that were left of 500. | A question that reads the same facts and matches no other host overlaps wholly. `suspect`. |
| **Wait for a new leader.** 490 of 500 are cured, and the question fails on one host. Followers then forgot nobody, so chance explained 10 silent hosts. | `verified, exact`, **0 of 10** | They excuse the hosts that were cured or failed, and judge the others apart. `suspect`. |
| **Get matches excused.** Relays silence 1.9% of the fleet for the one query that finds 481 of 500 cured, and the other 19 for good. | `verified, exact`, **0 of 19** from then on, and with an interval of 0 to 0 if reworded | An excuse lasts only while the fleet's silence explains it. `suspect` once the cover ends. While it lasts, this is [a limit](../docs/threat-model.md#hiding): they look just like crashed hosts. |
| **Give up routes slowly.** One top relay of three drops two other parts in each sweep, which is just heavy loss, at 300 questions a minute. | 13 of 60 took over 1.5 s, and the longest **2.7 s** | Loss that lies behind one relay never counts as heavy. At most 0.44 s, when it did not count at all. |

The first rule has a price: while a store with earlier matches is dark, a count of 0 on the same facts is `suspect`. These got no wrong answer, no refusal, and no wait over 1.2 s:

| Strategy | Result |
|---|---|
| One top relay drops every first trip and rescues the retries, spoils every tag, or is 150, 400 or 900 ms late. | 240 of 240 right, within 0.76 s. |
| It passes on two or seven other parts late in each sweep. | 90 of 90 right, within 0.94 s. |
| It invents 2,000 orders, numbered so that each gets [a late copy](bursts.md). | Its child sent 21 times the bytes, where it sends 17 times without late copies, and stopped after 0.1 s. Most is the sweep, which the child appends. |
| A stolen agent gives notice, and then answers every second sweep, or claims to match and never signs. | 120 of 120 right, within 0.97 s. |
| A fleet of 300 parts comes back from total silence, with a top relay dropping and two of a store's relays dead. | 4 of 4 right, within 1.2 s. |
| A top relay drops the witnesses of half of the relays below, while none, one or both of the other two are dead. | 0, 0 and **33 honest relays were named without proof,** in three seeds of 30 questions, and none was convicted. That is [the known price](naming-relays.md) of naming masked droppers. |

## Attacks on the waits and the pacer, up to `b5d3984`

Another attacker ran these in memory, with 1,200 to 12,000 agents and one seed each. Questions came at 300 a minute, except in the feigned outage, and their 40 matches were bunched and scattered by turns.
No `verified` count was wrong, no question was refused, and no relay was named. Only the first strategy is kept as a test.

    cargo test -p tallyproof-protocol --test fleet -- by_only_a_quarter

| Strategy | Result |
|---|---|
| **Hold the rate down.** Congestion has just ended, and one top relay drops two parts of each sweep. The best clean rate was one that delay had kept low. | The limit fell from 74,000 hosts a second to 17,000 and stayed there. **32 of 48 took over 1.5 s,** and the longest 2.3 s. The step is now taken from the best clean *limit*: 57,000, and 1 of 48, at 1.6 s. With no attacker, the longest took 1.2 s. |
| One top relay drops two parts in two sweeps of three, or all its parts in one of three. | 96 of 96 within 0.61 s. The limit fell from 1,500,000 to 228,000, and now to 1,129,000. |
| **Feign an outage on a slow network,** which needs 400 ms for a sweep. Another 5% of the stores are hidden in each sweep. | **Every cut is undone while it lasts.** 12 of 12 were `suspect`, after 1.5 to 2.4 s. Once it ended, the next was `verified`, and the limit was cut by the second. Not fixed. |
| A stolen agent claims to match 0.2 to 1 s late and never signs, or is silent. | 240 of 240 within 0.87 s. |
| **It claims and never signs, while links are out a fifth of the time.** | **The median wait rose from 1.5 s to 3.2 s, and the longest to the deadline, 4.3 s.** Being late gained it little more. Not fixed. |
| A store's relay lets 16 receipts through one by one, 120 or 200 ms apart, or never. | With three paths, no effect. With one path, at most 0.99 s. With one path and bursts, the median of 2.7 s rose to 3.0 s, and to **4.3 s** if it never let them through, with 1 of 30 `suspect`. We did not find which wait that is. |
| 50 of 3,000 hosts stay silent, and are asked again in every trip. | 5% more asks, or 15% under bursts. With 250 silent under bursts, 47% more, and all `suspect`. |

With no attacker and a network that needs 125 ms for a sweep, 80 questions lost 560,000 asks before the fix and 516,000 after it. At 400 ms nothing changed: 61 of 80 took over 1.5 s. The fix has not run on real sockets.

## What this audit did not check

Enrolment, roles, backups, retention, key rotation, monitors, indicators, real agents, the console, `ask`, `verify`, `only_if_saved`, bursty loss, duplication by links, hostile agents, damaged or full disks, clock jumps and power cuts.
Nor revoked hosts, the secrecy of questions, the registry's own signature, or the bytes of a proof. Requests to a querier that was dead or frozen are not held to 5 s.
Of the attacks above, only the first also ran on real sockets.
By our reading of `b98a0f4`, one top relay can lower the rate by a quarter with every two lossy sweeps that follow a clean one, until it has lost its routes. We did not measure that at Larkspur.

## Earlier audits

They used the same method, and are in this file at commit `b98a0f4`. None recorded a false witness, or a saved answer that was lost or changed.

| Up to | Agents | What it found |
|---|--:|---|
| `38cdd80` | 400,000 and 30,000 | 12 of 590 due answers were `suspect`, and 21 of 1,257. Of those, 22 were [false alarms about earlier matches](earlier-matches.md). Four counts were a `verified` 0 for 10 matches, in listed stores whose every path was hostile. In memory, relays that feigned an outage got a `verified` 0 of 2 and 15 of 40, which is fixed. |
| `c712339` | 15,000 | 82 due answers were `suspect` or refused in the last run. A leader that had lost most top relays went on sweeping, and [now gives way](failover.md). At load averages of 290 and more, 104 replies were late. |
| `511407e` | 400,000 | A repeat at a cut-off querier could get another count, and [now gets a 503](idempotency.md). Its relays did not aim at an outbreak, and [ones that did](receipts.md#the-problem) got a `verified` 0 for 40 matches. |

These misled them. The lab pins each process of agents to a core, so other work pinned to two cores silenced 6% of the fleet. A key belongs to its token, so clients must not change tokens between repeats. A proof can outlast `heal`.
