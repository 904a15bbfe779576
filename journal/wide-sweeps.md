# Up to 64 questions in a sweep

The limits here are those of a plain sweep. [pages.md](pages.md) has the wider kind.

A sweep carries up to 64 questions in one datagram, with their text compressed, and callers who wait with the same question share one query. Its witnesses are signed once and checked in batches, since signatures are then nearly half of its cost.

Figures are single runs on a 32-core machine with a load average of 45 to 130 from other work. So trust CPU-seconds and counts more than waits.

## The problem

A sweep held 800 bytes of text, which is about 11 of the lab's distinct questions. At 1,200 a minute, 88.8% were verified.

## Fitting the text

| Option | |
|---|---|
| Plain text | 10 to 17 of [our sample questions](../crates/protocol/tests/fleet/questions.txt) fit, and 13 in the median. |
| **DEFLATE, in one datagram** | **26 to 38 fit, and 32 in the median.** All 64 do if they are alike. Agents inflate only what a querier signed, and at most 8 KiB. |
| Pieces that are each useful alone | Not built. Each needs its own signature, poll and receipt, so it is a second sweep. |
| Agents keep the text that they have seen | Not built. It does nothing for distinct questions, and a miss costs a round trip. |

Compression has a price: a relay that can also ask questions can test a guess at another's by the sweep's length.
An aggregate still has at most 1 KiB, so in a full sweep a segment gets a collector for every 64 hosts.

## What a question costs

    tallyproof-lab bench --seed 7 --agents 100000 --burst 48 --burst-every-s 4 --duration-s 20 --distinct

| | Verified | CPU-s a verified question | The relays' |
|---|--:|--:|--:|
| `a6fc23e`, for 24 s | 113 of 288, and the rest refused | 0.71 | 0.37 |
| Wide | 240 of 240, and 283 of 288 while being profiled | 0.45, and 0.58 | 0.27, and 0.35 |
| **And witnesses signed once and checked in batches** | 480 of 480, in two runs | **0.35 and 0.39** | 0.20 and 0.23 |
| The same on the usual mix, where callers share | 239 of 240 | 0.34 | 0.20 |
| Each witness first asked through one relay | 480 of 480 | 0.30 and 0.28 | 0.15 and 0.14 |

The rows also differ by other changes of that day, to the pace and to the querier's threads. Sharing gains little on this mix, since each caller's answer is still worked out and saved, and few of 48 questions are alike.

The last row [lost](../experiments/README.md). On the uneven fleet in the simulator, at 1,500 a minute, it verified 513 of 900 against 561. It is also a special case for wide sweeps.
One signature for all of a host's verdicts would save more, but changes the evidence, and was not built.

## Narrow stores

    tallyproof-lab simulate --agents 40000 --seed 7 --profile uneven --rate 1500 --questions 150 --outbreaks 0.5 --matches 0,3,10,40,400,0.01,0.1,0.5

| Seeds 7, 8 and 9 | Verified, of 150 | Bytes a host a question |
|---|--:|--:|
| `a6fc23e` | 73, 150, 2 | 52 |
| Wide | 130, 150, 42 | 32 |
| Wide, after `ea811c4`, which also halved the gap between sweeps | 85, 150, 4 | 41 |

Fuller sweeps help, but that rate is still too much for large DSL stores, and the answers are `suspect` and not refused.

## Overload is worse

    tallyproof-lab simulate --agents 20000 --seed 7 --machines 4 --threads 2 --rate 10000 --questions 1500 --matches 0,3,10,40,400,0.01,0.1,0.5

That is about three times what those machines can do. `a6fc23e` verified 478, refused 1,016 and called 6 `suspect`. `913c124` verifies 331, refuses 621 and calls **548** `suspect`, all in the first nine seconds. No count is wrong.
Probably the queue admits four times as much before the pace has learned anything, and a sweep stops counting as busy while its witnesses are still to come. Narrowing sweeps by the learned pace changed nothing.

## What a new format shook loose

Any change to a sweep's bytes draws other collectors and losses, and four tests failed. One showed that a primary could use up a segment's polls, and leave hosts of a satellite store unheard on 4 seeds in 15.
Each relay now has polls of its own, and that happens on none of 30. Two had limits that held only by luck, and were replaced.
The fourth showed that orders of over 16 witness requests lose witnesses on a satellite link with a dead primary, so they keep to 16.
