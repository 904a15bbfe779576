# The main job at full size, after the fixes

A model ran these in release builds, on one virtual machine with 32 cores. Unless a section says otherwise, the commit was `482f67fe`, there were 400,000 agents, 3,000 relays, 5 queriers, 20% loss and churn, and every node was honest. Every seed was fresh, and every run is shown.
The machine's host had other tenants. *Waited* is how long, in all, its cores waited for the host's during a run.

No count or interval was found wrong in any run.

| Target | Result | |
|---|---|---|
| At 50 questions a minute, 99% are verified and saved by day | 300 of 300, and 120 of 120 | **Met** |
| The same, while a list of 10,000 addresses spreads | 146 of 146 | **Met** |
| The same, while 30% of the hosts switch off over 70 s | 169 of 170, and 56 of 57 in the worst run | **Met** in all, **missed** on one seed |
| The same, if they switch off in one instant | Not run again. [It was 7 of 39](bugs/r3-j28-hosts-switch-off-together.md), and has no fix. | **Missed** |
| The same, while they switch on | 124 of 125, and 44 of 45 in the worst run | **Met** in all, **missed** on one seed |
| The same, with loss in bursts of 200 ms | 81 of 120, on a busy host | **Missed** |
| At 600 a minute, as many are verified as at `23f36eb5` | 346 of 1,350 against 775, on a busy host | **Missed** |
| A rolling restart loses no question | 60 of 60 were verified. In one run of the later `b7fb582e`, 2 of 20 were refused. | **Met** at `482f67fe`, **missed** in that run |
| As many are verified as at `9816bd34`, by day and through a rolling restart | 120 of 120 on both by day. Through a restart, 78 of 80 over both commits, against 38 of 40. | **Met**, on few questions |
| As many are `certain` as at `9816bd34` | Too few are `certain` on either to compare them | Not shown |
| 95% are `suspect` while relays hide a fifth of 20,000: wide, narrow, under load, and as stores open | 1,260 of 1,260, at `b7fb582e` | **Met** |
| The same in the first quarter of an hour after opening, with the path with no relay flooded too | 0 of 120. All were `verified`. | **Missed** |

## By day, against `9816bd34`

    tallyproof-lab bench --profile uneven --distinct --rate 50 --questions 40

Each commit ran three times, in turn. The figures are the ranges of those runs.

| | `9816bd34` | `482f67fe` |
|---|--:|--:|
| Verified | 120 of 120 | 120 of 120 |
| Median wait | 2.78 to 2.85 s | 2.78 to 2.85 s |
| p99 | 3.69 to 3.94 s | 3.50 to 4.06 s |
| CPU-seconds a question | 18.4 to 18.9 | 17.1 to 19.6 |
| Uplink bytes a host | 173 to 184 | 162 to 186 |

## A day's events

    scripts/a-day target/release "day list restart closing" --agents 400000 --profile uneven --churn 1

It asks 50 questions a minute, by turns about a role and about one store. It checks only that each count and interval allow the truth. Every answer was saved, and came within 5 s.

| Verified | Seed 725102254 | 367787453 | 3581390259 |
|---|--:|--:|--:|
| By day | 100 of 100 | 100 of 100 | 100 of 100 |
| In the minute after a list is published | 53 of 53 | 43 of 43 | 50 of 50 |
| Before the rolling restart | 20 of 20 | 20 of 20 | 20 of 20 |
| During it | 20 of 20 | 20 of 20 | 20 of 20 |
| After it | 20 of 20 | **19 of 20** | 20 of 20 |
| 30% switch off, 3,000 at a time, over about 70 s | 58 of 58 | **56 of 57** | 55 of 55 |
| They switch on together | 40 of 40 | **44 of 45** | 40 of 40 |
| *Ready after* | 88 s | 70 s | 62 s |
| *Waited* | 22 s | 7 s | 66 s |

All three misses were `suspect`. The one after the restart said that hosts that probably match had gone silent together. The other two said that hosts had claimed a match, and no witness of theirs had arrived. They have not been traced.
The questions do not read the list, so they show only that its spreading spoils no other answer.

## At 600 a minute, against `23f36eb5`

    tallyproof-lab bench --distinct --idle-s 0 --seed SEED --profile uneven --rate 600 --duration-s 45

| Seed | Verified at `23f36eb5` | At `482f67fe` | Datagrams that overflowed a buffer | Waited |
|---|--:|--:|--:|--:|
| 254661702 | 81 of 450 | **42 of 450** | 54,685 and 246,839 | 2,196 and 2,963 s |
| 146674137 | 319 of 450 | **137 of 450** | 39,659 and 171,888 | 911 and 1,438 s |
| 183615527 | 375 of 450 | **167 of 450** | 6,845 and 209,023 | 616 and 584 s |

One miss at `23f36eb5` was `suspect`, and all others were refusals. The second time in each row also covers the run with bursts below.

The host was busy: it withheld from 7 to 36% of the cores' time. On earlier occasions `23f36eb5` had verified over 99%, and [later code 96%](bugs/r3-k34-questions-starve-behind-sweeps.md). So these are figures for a starved machine, on which `482f67fe` verified about half as many in each pair.

## Loss in bursts

    tallyproof-lab bench --distinct --idle-s 0 --seed SEED --burst-ms 200 --rate 50 --questions 40

The links are uniform, since the uneven profile has outages of its own and does not take `--burst-ms`. Each run followed one of those above, on the same busy host.

| Seed | Verified | Refused | CPU-seconds a question | Datagrams that overflowed a buffer |
|---|--:|--:|--:|--:|
| 254661702 | **17 of 40** | 23 | 19.4 | 46,032 |
| 146674137 | **24 of 40** | 16 | 21.2 | 46,410 |
| 183615527 | 40 of 40 | 0 | 24.4 | 0 |

The run that waited least for its cores met the target, with a median wait of 3.29 s and a p99 of 4.05 s. It needed about 20 of the 32 cores, so there is little to spare.

## A rolling restart, against `9816bd34`

    scripts/a-day target/release restart --agents 400000 --profile uneven --churn 1

`b7fb582e` has some later fixes than `482f67fe`. The script was that commit's in every run.

| Commit | Seed | Verified before | During | After | `certain`, of 60 | Waited |
|---|---|--:|--:|--:|--:|--:|
| `9816bd34` | 2325151341 | 20 of 20 | 20 of 20 | 20 of 20 | 0 | 106 s |
| `9816bd34` | 345564353 | 20 of 20 | **18 of 20** | 20 of 20 | 1 | 15 s |
| `b7fb582e` | 387020259 | 20 of 20 | **18 of 20** | 20 of 20 | 0 | 67 s |

One miss at `9816bd34` was `incomplete`. The other three were refused as overloaded. A third run of `9816bd34` was stopped by our own time limit, and its figures were lost.
At `482f67fe`, 1 of the 180 answers around a restart was `certain`. Hardly any can be on this fleet, where one host in twenty is down.

## A hidden fifth

    scripts/a-day target/release "hiding opening" --agents 20000 --profile uneven --churn 1

This was `b7fb582e`, with the three fleets running at once. Between 30 and 41 relays hid 20.0 to 20.6% of the hosts. The run waited 73 s.

| | Seed 233498915 | 2676173106 | 2637143275 |
|---|--:|--:|--:|
| *Verified with nothing hidden, at 300 a minute* | **39 of 50** | 50 of 50 | 50 of 50 |
| `suspect` at 300 a minute | 100 of 100 | 100 of 100 | 100 of 100 |
| Wide questions, at 50 a minute | 40 of 40 | 40 of 40 | 40 of 40 |
| Narrow ones | 40 of 40 | 40 of 40 | 40 of 40 |
| At 600 a minute | 200 of 200 | 200 of 200 | 200 of 200 |
| While the other stores open | 40 of 40 | 40 of 40 | 40 of 40 |
| Flooded, in the first quarter of an hour | **0 of 40** | **0 of 40** | **0 of 40** |
| Flooded, after half an hour | 40 of 40 | 40 of 40 | 40 of 40 |

The flooded scenes imitate a flood by leaving the hidden stores switched off, so that nothing of theirs arrives. In the first quarter of an hour every answer was `verified`, with an interval that held the truth. Some warned that the path with no relay was down.
The misses with nothing hidden came in that fleet's first questions. Ten were `suspect` because too many hosts were not heard, and one was `incomplete`. They have not been traced.
