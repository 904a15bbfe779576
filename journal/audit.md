# An independent audit

**The problem.** [The project's own check](checking.md) shares code with what it checks, and [the attack](attack.md) was made with the source in
hand. Neither shows that the documents are true for someone who has only the documents.

**The method.** Someone who had read none of the code listed what the five promises, the README and `docs/` say, and wrote a recorder and a
checker in plain Python. They make their own inventory, and so know every true count. They use only `tallyproof-lab up` and `fault`, the API,
`ask` and `verify`, and check signatures, ranks and counts from [protocol.md](../docs/protocol.md), which needed no correction. The two were
kept out of the repository, so these exact runs cannot be repeated from it. [promises.md](../docs/promises.md) has the verdicts.

## The run

Commit `c441173`, 400,000 agents and 3,000 relays on 32 cores, with 20% loss and 2% duplication. Other work at low priority took up to seven cores.
Analysts came at random, 50 a minute, and raced and repeated under keys besides. Thirty other hosts came to match a much-asked question every 15 s.
It was run once. Answers are listed by when they were asked, so a few straddle a change.

| From (s) | Faults | Verified | Suspect | Incomplete | Refused | Not saved |
|--:|---|--:|--:|--:|--:|--:|
| 0 | None | 41 | | | | |
| 45 | A tenth of relays duplicate; a querier is killed | 24 | | | 2 | |
| 80 | A tenth forge or replay; a querier is paused | 34 | | | 2 | |
| 120 | A tenth are killed; two queriers return with an old and an empty disk | 36 | | | | |
| 162 | A tenth stall or frame; two queriers are isolated | 25 | 10 | | | 10 |
| 200 | Some relays flood, are paused, or are isolated with a querier | 28 | 8 | 2 | | 8 |
| 235 | Droppers own every path to just over a fifth | 1 | 52 | | 6 | |
| 295 | None | 15 | | | | |
| 310 | `hide-matches` owns half | 18 | 15 | | 4 | |
| 355 | Just over a fifth is offline | 2 | 20 | | 2 | |
| 380 | Every top relay drops the highest ranks | 14 | 7 | | 6 | |
| 405 | Two queriers die, then three, then all; two disks are emptied | 23 | | | | 1 |
| 445 | A tenth lie in eight modes; queriers are killed in turn | 34 | | | | |
| 495 | None | 21 | | | | |

All 316 verified answers were within 15% of the truth.

## What it found

1. **A repeat can get another answer.** Seven keys were saved by the majority, and then repeated at an isolated querier. It ran the question again
   and said `suspect`, 0, `saved: false`, where the saved answer or a 503 was due. Nothing false was verified or saved. The project's own rule
   forbids only two *saved* answers under a key, so it cannot see this. Not fixed at `c441173`. Refusing a key that cannot be looked up would fix it,
   but a client that always sends keys would then get no count from a querier that reaches the fleet and not its peers.
2. **Refusals at the ordinary rate.** 22 requests got a 429, four of them while a verified answer was due. Not fixed.
3. **`exact` can be one short.** At 20,000 agents on an earlier commit and a busy machine, 2 of 149 small counts were 89 for 90, with every path
   alive. One had the interval 89 to 89. The documents allow it, since `exact` covers only the hosts that were heard.

## Wrong guesses

- *Stale answers.* The first trial listed hosts that no longer matched in 38 answers. Our file of new facts had named a host twice, the lab had
  refused it, and we had carried on. It did show that the checker notices.
- *Dropping the top ranks goes unflagged.* Seven of eleven such answers were verified. Six were samples that never reach those ranks, so nothing was hidden
  from them, and we now count those apart. The seventh was a real escape. In 120 more rare questions at 20,000 agents, all were flagged.
- *A frozen or isolated querier at the head of the list makes `ask` late.* It answered within 1.5 s, six times of six.

## Not checked

Enrolment, revocation, roles, backups, retention, real agents' facts, the limits on a question's cost, the console, `unheard_stores`, bursty loss,
damaged or full disks, and power cuts. The status was compared with `verify` and with the faults, but its three tests were not worked out again.
Nor were the relays' signatures inside proofs: we checked only that each convicted relay had been made to lie.
