# Unheard under load

**Nearly every running host that load left unheard was in a store of over 700 hosts behind an uplink of 1 Mbit/s. Our own redundancy had filled those links.** The closing rule was the smaller cause.
Far fewer are unheard now, but **the promise still fails for the largest far stores under the heaviest loads.**

## The problem

At most 1 running host in 10,000 may be unheard, and 5 on the worst class of link. At 400,000 hosts [it was up to 4 and 43](incident-load.md), and on seed 93003, which has a satellite store of 1,803 hosts, 10 and 960 at 600 questions a minute.
The simulator, where computing is free, left 55 in 10,000 on DSL unheard at 2,000 a minute. So the cause was the links.

A full-size simulation takes five minutes. We [patched the lab](../experiments/patches/hard-stores.patch), which applies to `a1257490`, to play only the hard stores among 9,000 hosts on broadband, with as many witnesses for each host as at full size and a fixed time between sweeps. That takes 20 s.
It also prints what each uplink carried, and the state of each unheard host's part when its answer was given.
The hard stores had 1,550, 900 and 500 hosts on DSL, 1,300 on a cellular link, and 750 and 350 by satellite. Their classes have no easy stores to dilute them, so its figures are several times a real fleet's. Its smaller samples make the judge reject the evidence, so it shows only who was heard.

    HARD=d1550,d900,c1300,s750,s350,d500 OTHERS=8 EVERY=1000 BYTES=1 TRACE=trace.txt tallyproof-lab simulate \
        --threads 1 --agents 14000 --tolerance 0.3 --profile uneven --seed 1 --matches 0,6,6,8,12 --rate 2000 --questions 500

## What filled the links

- **A tenth of a store's hosts are on no LAN, and each request to one carries the sweep.** For the largest DSL store that is 0.25 s of its downlink with no waste at all, and we sent 2.5 to 7 times that. Sweeps came every 0.42 s.
- **Asking ahead fed itself.** Hosts behind a queue were noted as very slow. The next sweep asked each of them for a witness of every query, through three relays in three copies: 41 kB a host with 33 queries. That made the queue longer. The store sent 12 witnesses for each that was needed.
- **Four askers share one link,** three relays and the path with no relay. Together they fill it while none has used up its own rate, so each went on sending three copies.
- **A question that had queued for 1 s reached its last moment 1.75 s into its sweep,** when the late parts' last hosts had yet to get their patience.

The 0.3 s for a host that the last sweep missed was a suspect. It explained only a few hosts, in parts that were also past their last moment.

## What each change gains

Unheard in 10,000 on DSL, at 2,000 questions a minute. First with a sweep every second, on seed 1:

| | Unheard | Verified of 500 |
|---|--:|--:|
| Before | 543 | 328 |
| One copy on a link that has lately had a queue, alone | 179 | 440 |
| No asking ahead, alone | 3.7 | 492 |
| Both | 0.7 | 496 |

Then with a sweep every 0.42 s, which gave 992 before. Each row leaves one change out, on seeds 2 to 4. These are drafts of the rules that landed.

| Without | Unheard on the worst class | Median wait, s |
|---|--:|--:|
| Nothing | 0.7, 0, 2.8 | 2.51, 2.45, 3.17 |
| Sweeps 1 s apart while a store is behind | 2.3, 124, 452 | 3.25, 3.57, 3.90 |
| One copy after a queue | 0, 2.1, 8.4 | 2.87, 3.02, 3.23 |
| Two copies, and not three, in a first pass over many hosts | 0.3, 1.0, 0.5 | 3.01, 2.58, 2.96 |

Letting a part's own lateness move its last moment took volleys of 110 from 10 on the cellular link to 0, in one run.

The changes apply only while several queries are open. A first draft applied them to lone questions too, which made answers later in two seeded tests. A narrow question is not held for a full link.

At full size on real sockets, on seed 93003, those changes took 600 a minute from 8.5 and 851 to 1.4 and 143, and 2,000 a minute from 18 and 1,192 to 5.6 and 548. That was one run each, with other changes between the commits.
At 2,000 a minute it verified 216 of 333, where it had verified 250.

### A satellite store of 1,900 hosts

Its later parts' collectors queued behind the single hosts of earlier parts and sweeps, so their median host came after 2.2 s. By then the path with no relay had no time for collectors, and asked 230 hosts of each part one by one.
These are at 600 a minute, on seeds 1 and 2.

| | Unheard in 10,000 of that store |
|---|--:|
| The changes above | 261, 1,223 |
| A collector's first request goes ahead | 860, 45 |
| That, and the path with no relay waits while any part of the store is coming | 15, 50 |
| That, and instead the path uses collectors however little time is left | 7, 13 |
| All three, with a higher least rate for relays | 0.4, 0.7 |
| **All three as they landed,** where the last needs a link that has had a queue | 1.8, 3.6, and 3.1 on seed 3 |

A stolen collector could leave hosts out, with no time to ask them again. So on a link that is not full, they are still asked one by one.

### Where it ended

One run each, on the six hard stores, before and after. Each cell has the worst class, and the share that was verified.

| Load | Before | After |
|---|--:|--:|
| 600 a minute, a sweep every 0.7 s | 0.8, 100% | 0, 100% |
| 2,000 a minute, every second | 543, 66% | 0, 99.4% |
| 2,000 a minute, every 0.42 s unless a store is behind | 992, 35% | **25**, 100% |
| Volleys of 110 | 11, 83% | **49**, 99.4% |

The volleys are no better, and the store of 1,900 had 67 unheard on seed 4 with a sweep every second. At 2,000 a minute that store needs about three quarters of its uplink with two tries for everything, so it has no room for the tries that the promise needs.
With a sixth of the fleet in that store, 10 to 19% of the answers about six matches were `suspect`. In the cases that we traced, a satellite store's witness had not come in the 1.6 to 2 s that were left.

## Loss in bursts

A burst takes a link for 200 ms, on LANs too, so a collector misses a third of its segment and three copies are lost together. A sweep then sent three times the usual datagrams over the uplinks.
With computing free, 60,000 hosts verified every question, with a median of 2.4 s and a p99 of 2.8 s. A draft of the fewer copies cut the uplinks' datagrams by 40% at 30,000 hosts, and no more hosts were unheard. At full size the refused answers had all their receipts, and lacked witnesses. After these changes 105 of 120 were verified, with a median of 3.6 s, where it had been 59 and 76%.

## What failed

| Idea | Finding |
|---|---|
| Bounding a sweep's witnesses that are asked ahead to 128, and not its hosts | They all went to one store. The worst class still had 10 to 390 unheard in three runs of four |
| Fewer copies of a reply of over 470 bytes | Within the noise |
| Leaving a store's later parts to its primary while that brings the earlier ones | Within the noise |
| One collector for a far store whose link has had a queue | No steady gain |
| No repeat for many hosts before their replies are due | It helped by itself. Once collectors went first it was worse: 2.3 and 2.0, against 0.4 and 0.7 |
| One copy in every first pass | No sooner, and more answers lacked a witness |
