# What the rules of proof cost the main job

The rules in [the fault model](../docs/faults.md) replaced guesses in nine places. Three touch every question: a querier confirms its copy for each request, each store that lacks a host has a canary on the path with no relay, and sweeps no longer write dates to the ledger. None showed at full size.

    tallyproof-lab bench --profile uneven --distinct --rate 50 --questions 40 --seed SEED

This is 400,000 agents on an idle machine with 32 cores, in release builds. The two commits took turns. The rules were measured together, and not one by one.

| Seed | Commit | Verified | Wrong | Median | p99 | CPU-seconds a question | Running hosts unheard, of 15.1 million |
|---|---|--:|--:|--:|--:|--:|--:|
| 731100 | `fd6e1ac4` | 40 of 40 | 0 | 2.78 s | 3.79 s | 19.0 | 17 |
| | `5118cff8` | 40 of 40 | 0 | 2.80 s | 3.16 s | 18.8 | 30 |
| 731101 | `fd6e1ac4` | 40 of 40 | 0 | 2.79 s | 3.56 s | 18.3 | 20 |
| | `5118cff8` | 40 of 40 | 0 | 2.87 s | 3.70 s | 19.3 | 9 |
| 731102 | `fd6e1ac4` | 40 of 40 | 0 | 2.90 s | 3.81 s | 21.4 | 17 |
| | `5118cff8` | 40 of 40 | 0 | 2.90 s | 3.81 s | 19.7 | 39 |

The waits and the CPU are within each other's ranges. More hosts were unheard on two seeds of three, 78 against 54 in all, which is too few to call a change. The queriers took 1.8 GB together, where they took 1.5 to 1.7.
The links between queriers had no delay here, so this cannot show the round trip that reading a saved answer has gained.
