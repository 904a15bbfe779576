# What one more query costs

A query's witnesses are left to each part's primary while its receipts are still coming. The sweeper follows each sample as it changes, and visits a flow only for news, a timer or a review.

## The problem

A further query in a sweep cost about 0.7 CPU-seconds over a lab of 400,000 hosts, and 2,000 questions a minute on 32 cores allow about 0.2. The sweeper's one thread went through every flow, and every flow for every query, at each tick.

`perf` on real sockets (30,000 uneven agents, 16 questions at once) was flat. Signatures took 0.08 CPU-seconds a question, and the rest went into datagrams and wake-ups. So we counted messages in the simulator, with counters and timers that were never committed.
Each figure below is one run on a busy machine, in a build without inlining across units, which about doubles the times. Trust the counts and the ratios.

## Witnesses

    tallyproof-lab simulate --agents 40000 --seed 7 --profile uneven --rate 600 --questions 64 --matches 0,3,10,40,400,0.01,0.1,0.5

The samples hold 21,386 witnesses. All 64 answers were verified in both runs.

| | Every relay joins at the first repeat | **The primary is only reminded** |
|---|--:|--:|
| Orders | 12,054 | 8,599 |
| ...of which repeats to every relay | 6,824 | 3,100 |
| Witnesses that relays verified | 35,226 | 27,358 |
| Reports that they signed | 9,250 | 6,405 |
| Reports that reached the sweeper | 13,998 | 8,866 |
| Median wait and p99, s | 2.31, 3.07 | 2.18, 3.40 |

Most repeats were for slow hosts and outages, which no other relay can get round. So a primary that has brought receipts keeps its witnesses until it has been quiet for 460 ms beyond its round trip, or one of their queries waits for no more receipts.
Reminders do not count as repeats, so no relay is blamed for witnesses that it was never asked for. An earlier prototype named honest relays that way.

A lone query still asks every relay, which is also how droppers are found.

### In a sweep of 100

The same with 60,000 agents and `--rate 60000 --questions 100`, where queries get their turns one after another. About 35,800 witnesses are needed.

| | Verified | Orders | Witnesses verified at relays | Reports at the sweeper |
|---|--:|--:|--:|--:|
| The 460 ms count from a part's first request | 100 | 15,366 | 43,437 | 16,539 |
| **They count from its last witness** | 100 | **10,810** | **38,782** | **11,317** |
| And a part's orders are 80 ms apart, and not 160 | 100 | 12,398 | 39,081 | 13,272 |
| An order lists only what is new ([patch](../experiments/patches/witness-orders-that-only-add.patch)) | 36 | | | |

The last row should have saved the reports that a relay sends again for each order. But witnesses that were lost then stayed lost for as long as new ones kept being ordered. They filled the window, and most queries never got their turn. More were stuck than the links' loss explains, and we did not find out why.

The last answers of such a sweep wait for small samples, whose every match must sign, behind hundreds of other witnesses on a narrow link. The path with no relay took the first 600 that were overdue, whoever needed them. It now serves the queries that cannot spare any, and has more room in a wider sweep.
With 100,000 agents, that and the second row together left 9 queries waiting for witnesses at 3.2 s, and not 18. It serves those queries' non-matches too, or a relay could see which hosts drop out of its orders.

A store whose receipts came 0.9 s late had no time for a second trip, and its lone query was verified on 3 seeds of 8. With every relay asking for every witness once, it is on all 8. Doing that in repeats too overran a narrow link.

### Whom to ask

A host is asked once its rank, and the hosts that are still to come, say that it will stay in the sample, give or take one standard error. Under 5% more are asked than stay.

### Ranks that the queries of a sweep share

Not built. It would rank the fleet once, and put most witnesses on the same few hosts. But the 88 non-matches would then be the same hosts in every rare query, and a relay could read each query's matches off the requests: they are the rest. The first answer would also reveal the others' samples.

### Signatures

Microseconds for each, on an AMD EPYC. Making one takes 25.

| | Alone | Among 4 | Among 12 | Among 60 |
|---|--:|--:|--:|--:|
| AVX2 | 46 | 32 | 26 | 28 |
| AVX-512 IFMA, by a `cfg` of `curve25519-dalek` | 26 | 20 | 19 | 16 to 20 |

The sweeper began with one batch in flight, and doubled that for each round of its other threads. Threads that were 450 ms behind never caught up, so it begins with 32. A report waits while another with one of its witnesses is being verified.

## The sweeper's thread

200,000 uneven agents and 200 questions in two sweeps, in milliseconds for both.

| | Before | After |
|---|--:|--:|
| Deciding whether each query is ready | 2,270 | 59 to 70 |
| Choosing witnesses, with their samples already followed | 460 | 200 to 310 |
| Each answer's slowest store, and the parts that it spares | 205 | 9 |
| Orders | 593 | about the same |
| The path with no relay | 956 | about the same |

A query that was ready, but had to wait for its turn to be answered, was judged afresh at each tick, three times over all the parts. And to find that a query still waits, one part is enough.

The last two rows did not move, since that fleet has so few parts that nearly every tick is a review. Reviews thin out from 800 unfinished flows on, to one in 64 ms. They are meant for a million hosts, or 20,000 stores, and were not timed there by themselves.

## Receipts

A part's receipts come back over all three routes to its primary, in two copies or more. In a sweep of 100, [one route in four copies](../experiments/patches/fewer-first-routes.patch) made it worse: 404 kB a question reached the querier, against 362. More parts were then repeated through the other relays.

## Evaluation

A plain question takes a host 110 to 190 ns, which is about 0.06 CPU-seconds for the fleet. Much of that was the processor waiting on copies of values, whose tag of one byte put their fields at odd offsets.

| Nanoseconds, the better of two runs | Two numbers | A text, a list and a number | Any of five hashes |
|---|--:|--:|--:|
| Before | 155 | 190 | 302 |
| **A tag of a whole word** | 97 | 115 | 262 |
| A separate path for conditions, which never become values | 121 | 156 | 300 |
| Both | 96 | 120 | 262 |

The separate path added nothing, and was dropped.
