# The speed of 0.3.1

**An incident's load has far fewer misses and unheard hosts than with 0.3.0, but every target for the wait was missed.** No answer was wrong.

## In turn with 0.3.0

`57f6bfec` and `868ef333` ran in turn on one 32-core machine, with 400,000 uneven hosts, on the fresh seeds 130101 to 130103. Cells give the three runs in order, and a miss counts as 5 s. The machine's host withheld 37, 106 and 63 CPU-seconds from the old runs, and 18 to 20 from the new, which favours the new.

    SEED=130101 scripts/load-table 50:24 incident:60 2000:10

| Load | Target | 0.3.0 | Now |
|---|---|--:|--:|
| An incident: verified, of 760 | 99.9% | 737, 722, 730 | **752,** 760, 760 |
| ...p99 | 3.0 s | a miss each time | a miss, 3.94, 3.92 |
| ...long questions verified, of 40 | | 20, 20, 20 | 33, 40, 40 |
| ...ordinary questions' median | | 3.07, 3.26, 3.36 | 3.06, 2.81, 2.99 |
| ...unheard in 10,000 | 1 | 0.98, 0.99, 0.96 | 0.07, 0.13, 0.05 |
| ...on the worst class of link | 5 | 5.4, 4.6, 26.0 | 0.6, 0.6, 1.3 |
| ...new monitors on time, of 500 | | 475, 464, 432 | 486, 500, 486 |
| 50 a minute, all 20 verified: median | 1.75 s | 2.42, 2.33, 2.82 | 2.38, 2.36, 2.38 |
| ...slowest | 2.5 s | 3.19, 3.14, 3.24 | **3.27, 3.55, 3.60** |
| ...CPU-seconds a question | | 14.3, 15.9, 16.3 | 15.8, 17.9, 15.0 |
| 2,000 a minute: verified, of 333 | 99% | 312, 288, 329 | 331, 319, 318 |
| ...`suspect` | 0 | 0, 0, 1 | 1, 0, 3 |
| ...the median refusal | 0.3 s | | 0.02 s each time |
| ...unheard on the worst class | 5 | 0.3, 22.8, 6.6 | 2.1, 0.8, 1.5 |

At 50 a minute the slowest answer was later in all three pairs, which was not traced. The gain at 2,000 a minute is within the old runs' range. The monitors that were not on time in the new runs had no first check, so `bench` exited with 1. The changes were not timed one by one at this size.

## Where an incident's time went

One quiet machine with 32 cores (AMD EPYC) played 400,000 uneven agents, 3,000 relays and five queriers, on seed 120001. Builds had `CARGO_PROFILE_RELEASE_LTO=false`.

    SEED=120001 scripts/load-table 50:30 incident:95

These are seconds from the start of a sweep, from a line that a patched querier logged for each answer. Cells give the range of the sweeps that were looked at, two to ten of each kind. "Before" is an early draft of [the new schedule](half-time.md), with nothing else changed. "After" lacks only two small mends.

| Sweep | | Oldest question's queue | Half heard | 90% | 99% | Last receipt |
|---|---|--:|--:|--:|--:|--:|
| A lone question | before | 0.02 | 0.35 to 0.46 | 0.57 to 0.65 | 0.97 to 1.08 | 1.6 to 2.0 |
| | after | 0.02 | 0.37 to 0.55 | 0.59 to 0.71 | 1.00 to 1.18 | 1.7 to 2.1 |
| An incident's ordinary ones | before | up to 1.4 | 0.40 to 0.69 | 0.58 to 0.83 | 1.18 to 1.37 | 1.7 to 2.6 |
| | after | up to 1.0 | 0.46 to 0.62 | 0.72 to 0.87 | 1.18 to 1.40 | 2.0 to 2.7 |
| A volley | before | 0.2 to 1.1 | 1.43 to 1.72 | 2.42 to 2.80 | 3.03 to 3.13 | 3.6 to 3.7 |
| | after | 0.5 | 1.23 to 1.31 | 1.51 to 1.88 | 2.37 to 2.55 | 3.3 to 3.4 |

Verifying and signing then took 0.02 s typically and 0.16 s at p99, and saving 0.005 and 0.11 s.

**Up to 90%,** the sweeper's thread ran for 50% of the time and waited for a core for 28% (`69c2fd28`, before the work on speed: 52% and 15%). The incident kept 21 cores busy (20): agents 44%, relays 38% and queriers 18%. Disks were not measured again. They took [under 1%](where-the-time-goes.md#what-the-machines-did-up-to-90) of a querier's time.

**Why the last were last.** Of 895 answers that sweeps gave, 565 last waited for missing hosts, 131 for a small count's longer patience, 80 for replies and 65 for the direct path. In volleys the slowest stores had 1,000 hosts or more on a thin link, or a satellite link. One of 2,685 hosts still lacked 323 at a close.

## The limit

| | Seconds |
|---|--:|
| A satellite store's round trip, as the sweeper measures it | 0.8 |
| The own delay of its slowest hosts, which are one in 100 | 0.5 |
| Three more tries for those, 0.1 s apart, since each fails 36% of the time and 5 in 10,000 may be unheard | 0.3 |
| **The links** | **1.6** |
| The wait for a sweep on one machine: each costs 11 CPU-seconds, on the 28 cores that the idle fleet leaves | 0.4 |
| **An incident's p99 on one machine** | **2.0** |

That is calculated. An incident's p99 is twice it. A lone sweep's last receipt comes 0.1 to 0.5 s after the links' limit, and a volley's 1.7 s after.

## Single runs

These were on seed 120001, on which the rules were tuned, or on the fresh fleet that each run of the script for head offices makes. Builds were those of the hour, so none has every change.

| Load | Target | Before | After |
|---|---|--:|--:|
| An incident for 95 s: verified | 99.9% | 1,125 of 1,140 | 1,196 of 1,200 |
| ...unheard in 10,000: all, worst class | 1, 5 | 3.95, 16.5 | 1.38, 6.4 |
| Five stores of 4,000 to 8,000 hosts | 99% | 84% | 400 of 400 |
| ...with loss in bursts | 99% | 4% | 384 of 400 |
| 2,000 a minute | 99% | 221 of 333 | 390 of 400 |
| 200 at once: verified | All that is taken | 110 | 102 of 106 |
| ...the median refusal | 0.3 s | | 0.08 s |
| 13,000 a minute for 5 s: verified | All that is taken | | 82 of 1,083. Over a tenth of the refusals took 1.5 s |
| ...50 a minute, from 20 s later | Normal | | 5 of 5, median 2.1 s |
| 600 a minute: median | | | 3.4 s, where 0.3.0 had 3.0 to 3.2 on other seeds |

"Before" is `69c2fd28`, but for the head offices, which are earlier runs of 0.3.0. [A million hosts](a-million-hosts.md) have their own entry. An incident of ten minutes, and one through the clients' retries, were not run.

## What stands in the way

| Missed | Why |
|---|---|
| An incident's p99 | A volley's last receipt comes 3.3 s into its sweep. [Briefs](briefs.md) cut its bytes, but it still takes twice as long as 27 short questions to hear half of the hosts. An ordinary question waits up to 1 s for a sweep that takes 2.0 to 2.7 s. More sweeps than one a second filled this machine, and were no faster. |
| Its last misses | Volleys' answers that are still incomplete at the deadline. |
| 1.75 s at 50 a minute | The last running host is heard after 1.7 to 2.1 s. The tail was not worked on. |
| 2,000 a minute | It takes nearly all 32 cores. No role's CPU was cut but the sweeper's thread's. |
| A flood | Refusing it starves the machine, so the sweep that was admitted heard half of the hosts after 1.7 s, and not 1.1. |
| A million hosts | The sweeper's thread needs 1.45 s a sweep, and was not divided. |
