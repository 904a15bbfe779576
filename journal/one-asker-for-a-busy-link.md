# One asker for a busy link

**While a store's primary is working through more than 256 hosts, nobody else asks that store.** With two smaller changes, that leaves about a third as many hosts of large stores on thin links unheard in wide sweeps. **The target of 5 in 10,000 is still missed there.**

## How it was measured

[A patch](../experiments/patches/thin-links-2.patch.gz) to `e123854d` has a switch for each rule, and logs every datagram on one link. It plays a cellular store of 2,685 hosts, one of 1,550 on DSL and one of 750 by satellite, among 12,000 hosts, as [before](unheard-under-load.md).

    HARD=c2685,d1550,s750 OTHERS=8 BYTES=1 PACE=100 tallyproof-lab simulate --threads 1 --agents 12000 --tolerance 0.3 \
        --profile uneven --seed 1 --matches 0,6,6,8,12 --rate 1100 --questions 330 --volley 110

The steady load is `--rate 1000 --questions 160`. Its smaller samples make the judge reject the evidence, so it shows only who was heard. Nothing here was run at full size.

## What the log showed

- **The store had three primaries.** Each part learned its own, and on a full link any relay may outdo another by chance. Each began with a whole budget, and the downlink dropped 560 datagrams in the first 0.4 s.
- **Every aggregate of a paged sweep came twice.** A request that follows pages is sent in two copies, and the same number told the host how often to reply.
- **Collectors could overdraw the budget by 0.6 s.** Their requests are short and their replies long, so the uplink's queue of 0.25 s overflowed.
- **The queue made the store seem far away.** All three relays and the path with no relay then asked for each witness, in three copies.

## What each change gains

Each cell has the hosts unheard over all answers, on seeds 1 to 4. A volley's run has about 3.7 million chances, of which 0.8 million are in the cellular store.

| | Volleys of 110 | kB up | 1,000 a minute | kB up |
|---|--:|--:|--:|--:|
| Before | 13,238, 30,331, 15,138, 20,204 | 4,811 | 0, 110, 74, 813 | 3,725 |
| A reply is not doubled with its request | 11,081, 9,470, 14,233, 12,435 | 4,074 | The same | |
| **That, one primary, one asker, and paced collectors** | 11,540, 4,289, 8,282, 3,537 | 3,930 | 0, 50, 5, 84 | 3,581 |

The steady load's median wait fell from 3.04 to 2.90 s, and the volleys' from 3.84 to 3.75 s. Seeds differ far more than most rules do. These were measured on seeds 1 to 3, with replies still doubled:

| | Volleys of 110 | 1,000 a minute |
|---|--:|--:|
| One primary, alone | 23,810, 15,544, 20,470 | 41, **6,501**, 22 |
| That, and one asker | 15,945, 25,490, 25,425 | 0, 182, 5 |
| Those, paced collectors, and pages unasked in the primary's later rounds | 15,063, 10,092, 22,440 | 0, 50, 5 |

So one primary alone is no gain, since the others then come to help sooner.

**Cost.** In a sweep of several queries, a primary that trickles can keep the other relays from a store of over 256 hosts for 1 s after a part was due. A primary that fails only a minority of a store's parts is no longer replaced for those, which then need a second round in each sweep.

## What failed

[An earlier patch](../experiments/patches/thin-links-1.patch.gz), to `1acfe7ad`, has most of these. All but the last were tried while replies were doubled, which may have hidden a gain.

| Idea | Finding |
|---|---|
| Holding back all of a part's orders while its store is coming | Far worse. The primary's job ends when its orders do, so it now gets them alone |
| More copies of the short direction of a request | Worse. The uplink is what fills, and it dropped three to five times as much |
| No repeat before the reply is due, and collectors asked in turns | About a tenth fewer bytes, and no steady gain in hosts heard |
| A ledger for each direction, or a third of the rate for helpers | Within the noise |
| A host sends one copy if it has just answered another asker | Within the noise |
| Remembering a queue for 30 s, and one copy of a witness on the path with no relay | 4 to 7% fewer bytes. Better in three volleys of four, and much worse in one steady run |

## What stands in the way

The four askers still have four budgets once the store lacks under 256 hosts. All the witnesses that are overdue by then are asked for at once, by every path. A relay's rate that one volley has cut also starts the next at a third of the link. And hellos took about a tenth of that store's uplink.
