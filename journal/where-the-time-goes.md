# Where the time goes

## The run

One quiet machine with 32 cores (AMD EPYC) played 400,000 uneven agents, 3,000 relays and five queriers, with 20% loss and churn. The queriers had no delay between them.

    tallyproof-lab up --dir D --agents 400000 --profile uneven --churn 1 --seed SEED &
    tallyproof-lab bench --attach --dir D --distinct --idle-s 0 --phases --rate 50 --questions 40
    tallyproof-lab bench --attach --dir D --distinct --idle-s 0 --rate 600 --duration-s 30

The core before the merge (`d1bb53cf`) and after it (`d1793f26`) ran in turn, on seeds 81001 to 81003. No answer was wrong. Each cell gives the three runs in order.

| | Before | After |
|---|--:|--:|
| At 50 a minute: verified, of 40 | 40, 40, 40 | 40, 40, 40 |
| ...median wait, s | 2.80, 3.07, 2.85 | 2.48, 2.75, 2.46 |
| ...p99, which is the slowest of 40, s | 3.47, 3.91, 4.04 | 3.46, 3.92, 3.31 |
| ...CPU-seconds a question | 18.4, 19.9, 17.0 | 16.4, 18.0, 17.1 |
| At 600 a minute: verified, of 300 | 236, 147, 277 | 300, 300, 296 |

The rest were refused. The median fell by 0.3 to 0.4 s in each pair, and the p99 did not clearly move. The machine's host withheld the most in the second run of the old core, about 0.7 of a core, and 0.3 in the third of the new.
The merge is one change, so its parts were not timed alone.

## The limit

**0.68 s,** so the median is 3.6 to 4 times the limit. It is the longer of these two, and then one round trip between queriers, which here is nothing.

- One round trip to the farthest store, by satellite: 0.68 s.
- The least CPU for one question, spread over 32 cores: 0.09 s. That is its datagrams at the cost that `bench` measures for one, about 6 µs.

It assumes no loss and no slow host. With loss, each further try of that store adds its round trip, so no design that hears every host will come within twice this limit.

## The phases

After the merge, at 50 a minute, in milliseconds. Each cell is the range of the three runs. "Heard" is the share of the running hosts whose receipts the sweeper has.

| Phase | Takes, typically | Takes, p99 | Ends, typically | Ends, p99 |
|---|--:|--:|--:|--:|
| Waiting for a sweep to start | 12 to 126 | 748 to 903 | 12 to 126 | 748 to 903 |
| Orders go out, beside the next phase | 123 to 162 | 147 to 202 | 151 to 257 | 903 to 1,080 |
| Half are heard | 443 to 456 | 565 to 644 | 472 to 584 | 1,322 to 1,392 |
| 90% are heard | 175 to 217 | 252 to 328 | 701 to 820 | 1,519 to 1,622 |
| 99% are heard | 477 to 586 | 733 to 1,198 | 1,334 to 1,436 | 1,969 to 2,122 |
| The last receipt | 856 to 959 | 1,350 to 1,863 | 2,239 to 2,486 | 3,249 to 3,776 |
| The last witness | 0 | 476 to 543 | 2,279 to 2,612 | 3,249 to 3,776 |
| Waiting for what never comes | 0 | 369 to 444 | 2,352 to 2,663 | 3,249 to 3,776 |
| Verifying and signing | 52 to 58 | 118 to 157 | 2,432 to 2,702 | 3,306 to 3,912 |
| Saving on three disks | 5 to 6 | 39 to 80 | 2,456 to 2,752 | 3,311 to 3,918 |

**The long tail, from 90% to the last receipt, is about 1.6 s of the 2.5.**

## What the machines did, up to 90%

In percent of one core for the average process, from `/proc` ten times a second. The kernel's time is mostly sending and receiving. For the rest of the time they waited for datagrams and timers.

| | Computing | In the kernel | Waiting for a core | On disk |
|---|--:|--:|--:|--:|
| The queriers' busiest thread | 31 to 35 | 7 to 10 | 18 to 22 | 0 |
| A querier, over all its threads | 32 to 35 | 15 to 18 | 54 to 62 | 0 to 0.5 |
| A top relay | 2 | 3 | 9 to 11 | 0 |
| Another relay | 0.1 to 0.2 | 0.2 | 8 to 9 | 0 |
| A pool of agents | 15 | 19 to 21 | 19 to 23 | 0 |

The whole machine was 71 to 73% busy in that phase. The waits for a core come from playing the fleet on one machine.

## Why the last were last

| | Share of the questions |
|---|--:|
| The last host was a slow one | 27 to 65% |
| It was behind a satellite link | 17 to 60% |
| It was on DSL or a cellular link | 12 to 19% |
| Its store had been asked four times or more | 75 to 80% |
| It came by the path with no relay | 20 to 25% |
| The answer's last wait was for missing hosts | 65 to 80% |

So they were slow hosts and far stores, whose datagrams were also lost several times. No machine was short of CPU for them.

## What that says to try

- **The tail.** Repeat sooner, or send more copies at once, to the stores whose round trip is long. Close each part at a fixed time after its bulk.
- **The queue.** It adds up to 0.9 s to the slowest questions, at a load that leaves most cores idle. That is a rule of pacing, and not work.
- **Not computing.** With no cost at all up to 90%, and none for verifying, the median would fall by under 0.8 s.

## Under load

[An incident's load](incident-load.md) has the runs of the work that followed. These are medians in milliseconds, from one run each of `c52009d6`, except for the sweep of 115 (`c17c2856`).

| Phase | 50 a minute | 600 | 2,000 | A sweep of 115 | 20,000 stores |
|---|--:|--:|--:|--:|--:|
| Waiting for a sweep to start | 36 | 363 | 554 | 169 | 684 |
| Half are heard | 418 | 605 | 1,035 | 1,512 | 849 |
| 90% are heard | 193 | 206 | 309 | 571 | 319 |
| 99% are heard | 510 | 667 | 683 | 707 | 450 |
| The last receipt | 957 | 891 | 1,077 | 873 | 1,011 |
| Verifying and signing | 36 | 88 | 116 | 53 | 111 |
| The sweeper's thread until 90%: running, and waiting for a core | 42%, 13% | 59%, 21% | 67%, 25% | 60%, 30% | 67%, 23% |

**The tail from 90% on is still 1.5 to 1.8 s at every load.** Load adds to the queue and to the first half, where the sweeper's thread is nearly always running or waiting to.

### The roofline

A fit to the runs of `0bdb17c7` gives **11 CPU-seconds for a sweep, 0.4 for each question in it, and 4 cores for the idle fleet.** All of that is shared by 32 cores here, and nearly half of it is the agents', which in a real fleet have a core each.

| Limit | Figure | What follows |
|---|---|---|
| The links | 0.68 s for one round trip by satellite | With 20% lost each way, a try fails 36% of the time. Hearing all but 5 in 10,000 takes eight tries or copies. |
| The machine, at 50 a minute | 11.4 CPU-s a question, and 4.8 of upkeep | 9 in all needs a sweep of under 4. Its datagrams alone are 2.9. |
| The machine, at 2,000 a minute | 17 cores, and 11 more for a sweep a second | It fits only with about 90% of the cores busy throughout. |
| The machine, for 200 at once | 91 CPU-s, or 2.9 s of every core | With the tail's 1.5 s, that leaves no slack in 5 s. |
| The sweeper's thread | 0.6 of a core at 50 a minute, and 1.0 at 2,000, before its sockets had their own | About 0.5 CPU-s a sweep, most of it in the first 0.6 s. |

`perf` found no hot spot. At 600 a minute, 53 to 59% of the agents' and relays' time was the kernel's, led by waking threads. No function of ours had over 7% of any role, except for taking receipts, which was 13% of the sweeper's thread in the sweep of 115.
