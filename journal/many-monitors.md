# Three thousand monitors

## The problem

There could be 200 monitors, and at a period of 60 s they were checked every 81 to 90 s. Twelve shared a sweep, and then all rested for as long as that took.
Each check was a whole answer: a rank for every host, up to 600 witnesses, signed evidence that was parsed again at once, and its own write to the ledger.

## The roofline

3,000 checks of 2 bits on 400,000 hosts are 300 MB a minute, or 750 bytes a host. A sweep holds 64 queries, so 3,000 checks and 600 questions need 57 sweeps a minute.

## What was built

| Change | Why |
|---|---|
| A check is quiet until it has enough new matches, and then draws its samples in the same sweep | Ranks, witnesses and evidence are nearly all of a further question's cost |
| Checks fill what analysts leave of a sweep | Sweeps run anyway, so a check adds only its bits |
| A sweep names a line of a page of content, in place of the text | It has 928 bytes for text, and a line takes three |
| Monitors have phases, in the order of their questions | Each is checked a whole period after its last check, and a sweep names few pages |
| Up to 64 checks share a write, and up to 32 of a monitor's share a row | A day of checks would have been 4.3 million rows |
| Sets of hosts are compressed only when they are written | A quiet check writes none, unless its matches have changed |
| The number of checks in a sweep follows the lateness of replies | See the uneven fleet, below |

What each gains by itself was not measured, but for the last.

## Figures

    tallyproof-lab bench --agents 20000 --seed 7 --rate 600 --distinct --monitors 3000 --duration-s 100

These are single runs of debug builds, on eight cores of a shared machine, at 20% loss.

| Uniform fleet | No monitors | 3,000 |
|---|--:|--:|
| Questions verified | 600 of 600 | 1,000 of 1,000 |
| Their wait: median, 99% | 0.70, 1.98 s | 0.77, 2.02 s |
| Checks verified, and over 5 s late | | 5,268 of 5,268, and 0 |
| From an outbreak to its alarm, the slowest of 20 | | 59.2 s |
| Setting them all, and until each was checked | | 0.5 s, 27 s |
| CPU-seconds for a question and its five checks: all, and queriers | 0.474, 0.123 | 0.505, 0.163 |
| Into the queriers, for the same | 315 kB | 352 kB |
| Memory of five queriers | 0.37 GB | 0.87 GB |

So a check brought 7 kB, where its bits are 5 kB, and cost about a seventieth of the CPU of a question. The run without monitors was shorter, which accounts for some of the memory.

**The uneven fleet cannot take them.** At 600 questions a minute its narrow uplinks are nearly full already: 99.8% were verified, with a median of 2.5 s. With 3,000 monitors only 55% were, at 3.9 s, and 2,235 of 4,000 checks were made.
The guess had been that a check without witnesses is nearly free, and that the width of a sweep would protect analysts. But the width follows only witnesses, and 64 verdicts are 16 bytes for each host. Replies were 0.4 to 0.6 s late without monitors, so checks now give way at 0.5 s.
With that, on five cores, 94% were verified, at 3.2 s, and 893 of 3,500 checks were made. So analysts there still lose more than a fifth, and the monitors fall behind.

The table is from before that limit. With it, 5,000 uniform agents at 120 questions a minute had no late check, and the slowest of 20 outbreaks fired in 57.3 s. A repeat at 20,000 was stopped: it shared its cores with another fleet, and its checks were suspect or refused.

## Options that lost

- **Ask again, with witnesses, when a quiet check has news.** It needs nothing of the sweep, but adds an answer's time to every alarm, and loses a match that lasts for only one of the two. It remains for an event that nothing foretold.
- **One query for "has anything changed?"** Among 400,000 hosts something always has, and the querier would need each host's last 3,000 verdicts.
- **Sweeps of more than 64 queries.** That is the next step where sweeps come less than once a second. It would not help narrow uplinks, which the bits themselves fill.
- **A clock for the agent's budget.** A busy host would then give other verdicts than an idle one. It counts steps instead, and its prices for compiling and for reading history are estimates.

None of these was built.

## Late verdicts

A late match used to amend the last check, and its event named the answer that it was late for, which could have another count. A quiet check has no evidence to save anyway. So a late match is now remembered, and the monitor is checked again at once.

## Matches that go silent under the threshold

Quiet checks lost a guarantee of 0.2.0. With `above` at 10, malware could stop the agents of all four matches, and the monitor stayed `ok` and `verified`, since a sweep remembers only hosts that have testified.

The monitor now applies the same binomial test to the matches that it already keeps. Putting them into the sweep's memory was not tried: every answer goes through all of that, so the work would grow with the square of the monitors, and they would push out analysts' questions.

Dead matches never say no, and would pile up until they looked hidden. So each check discounts the same share of the silent matches as was cured among the heard. In `ordinary_churn_troubles_hardly_any_of_5000_monitors`, 0.73 of 5,000 were in doubt at a time. That models independent failures. A dark store still troubles each monitor that has several matches there, as it did in 0.2.0.

## What is left

A quiet check still lists the absent hosts, and compares them with the day's earlier matches, though a sweep's checks could share that. One that reads `host` works out its scope every time. A large set of matches is written whole when one host changes.
