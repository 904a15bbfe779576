# Witnesses in turn, and what is still refused after a sweep has begun

## The problem

Overload should cost only the excess. It cost much more: in the simulator's `load/tenfold`, a fleet that verifies 596 questions a minute verified 293 when it was asked ten times as many (one fleet, at `4e4da02e`). Sweeps were also about to carry 255 queries and not 64.

Nearly all the work of a further query is in its witnesses. Every query of a sweep asked for them at once. Once they queued, each was repeated through three relays, so the queue fed itself, and all the sweep's answers were spoiled together.

The aim was one simple rule in place of the stages of overload: refuse a question before its sweep starts, or not at all. **That was not reached.** What landed is a window on witnesses, in front of the old rules.

## What was tried

The tests named here are in `crates/protocol/tests/fleet`. They run on virtual time, with one processor that takes 0.25 to 0.6 ms for each request. No option but the last was run at full size.

| | Design | Overloaded fleets (`overload`) | Slow, stalled or hidden fleets (`modest_load`, `local_trouble`, `hiding_under_load`) |
|--:|---|---|---|
| 1 | Clock sweeps by their replies, but start one at a question's last moment. Cut the width by how late witnesses are. | Five tests had spells of `suspect`. A queue is silent, so it got sweep upon sweep. | Four had refusals |
| 2 | The same, and never start while one is working | All but one passed | Eleven had refusals: a fleet that is merely far looks busy for 2 s |
| 3 | Start after 0.8 s unless witnesses are later than their own receipts | Three failed | Eight failed |
| 4 | 3, with a window on owed witnesses that follows their lateness | Three to five failed, by its floor and first size | All passed, and a 3 s stall cost nothing |
| 5 | **The old rules, with a window that follows the rate of witnesses** | Passed | Passed, but for one seed of one stall |

Option 4 is [a patch](../experiments/patches/never-refuse-a-started-sweep.patch) on `09ae53e2`. It deletes the stages, the lone test query and the finding of a hidden fifth. It lost for two reasons.

- **Lateness shows a queue only once that has drained.** In one trace the window fell to 231 as the backlog ended, grew to 1,437 in a second, and left 2 s of work behind it. A rate needs no such wait.
- **A machine with a fifth of the fleet that stalls for 10 s sends the same bytes as a hidden fifth.** With no refusal after the start, all 60 answers of that test were `suspect`, and the probes kept the machine 18 s behind. The old rules refuse some, leave it to drain, and then test with one query. A test as strict could not be written for the new rule.

One wrong guess: that counting a witness's whole lateness, and not only what exceeds its receipts', would catch deep queues. It did, but it then needed a floor of 900 witnesses for far fleets, and one slow machine piled all of those up.

## What landed

- Queries ask for their witnesses in turn, oldest first, and monitors' before the rest. As many may be owed as the fleet has brought, at its best in the last 6 s, in a round trip and 0.2 s. That is never under 600, or 4,800 while receipts are prompt, or one for every 50 hosts. With 2,400 always, 11 of 27 deeply overloaded fleets gave a `suspect` answer. With 900, 7 did, so that test passes narrowly: more than 0.7 s of witnesses ahead of a sweep's receipts looks like a hidden fifth. With two round trips and 0.3 s, a sweep of 129 queries at 400,000 hosts let nearly all testify at once, and 120 were spoiled.
- A query whose turn would come too late is refused. It has then cost two bits a host, and no signature. The next sweep carries as many as were served.
- No sweep starts while most queries of another await their turn. When any one held it back, a fleet that was merely far had a question refused.
- A sweep takes every waiting question that fits, and not only an unbroken run of the oldest. It waits 20 ms for the rest of a volley, which would otherwise wait 0.75 s behind its own first question.
- The next sweep starts once nine hosts in ten are heard, if the typical receipt was on time. Before, that held only for lone queries.
- A sweep brings at most 44 million verdicts, which is 110 queries at 400,000 hosts. One of 115 verified them all, and one of 200 none: 172,000 hosts were still pending after 3.9 s.
- A sweep with several pages, or over 32 queries, does not move the pace. Such sweeps had cut it to an eighth, for minutes, though they heard everyone.
- No load narrows a sweep below one query for every 6,000 hosts, or 64. At one for every 16,000, a third of 2,000 questions a minute were refused while half of the cores were idle.
- A delay is taken for distance only once it has stayed level for 1.4 s. Before, any seven replies that came together looked level, so relays took a backlog of 0.7 s for a long link, and repeated each request 30 times. The test of six stores that stall for 2 s passed on 4 of 8 draws, and now on 8.

[incident-load.md](incident-load.md) has the runs at full size.

## Monitors

A group is as large as its monitors' periods need, from 12 up to half of a sweep. It still goes first, and rests for as long as it took, so it takes half of one sweep in about seven. Putting monitors behind analysts was not built: those that overload refused would be recorded as checks that failed, and the same ones each time.

Monitors with one period fall due together, so 500 of them are a backlog for two minutes in every three. It was worked off by the oldest check, which put a refused check, and any monitor with a short period, behind all of it. The order is now by how many of its own periods each has waited. Earliest deadline first would have let 500 new monitors hold up a frequent one for as long. Larger groups would shorten the backlog, but analysts' questions share their sweeps.

New monitors conflicted because each replaced one row, which kept racing requests within the limit. Each now takes one of the first free numbered rows, as many as places are left. Rows that only count were tried on paper: a request with an old view can then take one more than the limit.

## What gathering broke

Questions that are gathered share a query, and so end in the same instant. Three whose `timeout_ms` had run out were then sent on to the next querier by their clients, in step, and held every place for three rounds. The test of a burst that fills every querier failed in a third of its runs. A client no longer takes `out_of_time` to another querier, where the timeout would be as short.
