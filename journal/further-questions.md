# What a further question costs

The aims were 0.15 CPU-seconds for each further question of a sweep at 100,000 agents, and 4,000 different questions a minute at 400,000 on one 32-core machine.
**The rate was missed: no run at 400,000 verified 99% of even 2,000 a minute.** The cost was not measured at 100,000.

## Before and after

400,000 agents on one 32-core EPYC without AVX-512. `23f36eb5` and `e0d199bf` took turns, on three fresh seeds, for 20 s at each rate. The second has all of this release's other changes too.

| Different questions a minute | | `23f36eb5` | `e0d199bf` |
|--:|---|--:|--:|
| 50 | Median, s | 0.99, 1.04, 1.04 | 1.11, 1.15, 1.16 |
| | CPU-s a question | 10.5, 10.2, 10.7 | 11.5, 11.9, 11.9 |
| 600 | Median, s | 1.43, 1.25, 1.40 | 1.64, 1.56, 1.55 |
| | CPU-s a question | 2.27, 2.39, 2.32 | 2.31, 2.31, 2.32 |
| 2,000 | Verified, of 666 | 478, 461, 350 | 643, 622, 594 |
| | CPU-s for each verified answer | 1.02, 1.04, 1.50 | 0.71, 0.72, 0.77 |
| | Datagrams that overflowed | 17,759 to 145,662 | 0 |
| 4,000, once | Verified, of 1,333 | 399 | 563 |

Every answer at 50 and 600 was verified, and none at any rate was wrong. Nearly all the others were refused. But **`e0d199bf` gave 13 `suspect` answers at 4,000 and one at 2,000,** with no hostile relay, and `23f36eb5` gave none. The cause has not been found.

## The problem

A profile of `23f36eb5` gave 0.36 CPU-seconds a question, of which 43% was Ed25519. A store has under one witness for each query, so nearly every witness had a report of its own, to be signed and checked.

So we began with signatures. That was the wrong guess about the rate. At 2,000 a minute the machine used 17 of its 32 cores, while the sweeper's own thread was busy all the time, and its socket overflowed.
Its CPU time had hidden that, since it spent much of each tick waiting for its other threads. Timers round each step gave, in ms of wall time for a sweep of 32 queries, one every 1.1 s:

| Opening receipts | Answering | Reading replies | Ticks | Commands | Knocks | Witnesses | Sending | Ranks | Direct path | The rest |
|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 200 | 140 | 120 | 160 | 74 | 70 | 67 | 62 | 60 | 58 | 60 |

Signatures and most ranking had already left the thread by then.

## Each change

400,000 agents on real sockets, offered 2,000 different questions a minute for 15 s. **Each row is one run.** Rows with the same letter shared a fleet, in this order, so later ones had a pace that was better learned. CPU is for each question asked, and includes the sweeps themselves.

    tallyproof-lab up --dir lab --agents 400000 --churn 1
    tallyproof-lab bench --attach --dir lab --idle-s 0 --distinct --duration-s 15 --rate 2000

| | Change | Verified, of 500 | CPU-s | The relays' part | Overflowed |
|---|---|--:|--:|--:|--:|
| A | One report for several queries. Replies in one copy on the last link, as before | 342 | 0.76 | 0.30 | 51,613 |
| A | Three copies | 383 | 0.69 | 0.26 | 28,226 |
| A | And the primary alone brings witnesses, with 100 ms more before a repeat | 424 | 0.66 | 0.23 | 44,279 |
| B | Signatures and ranks in the background, with two copies | 400 | 0.73 | 0.26 | 16,577 |
| B | The same with three | 450 | 0.67 | 0.21 | 3,558 |
| C | All that follows, with two copies, **on a slower and busier machine** | 255, then 327 | 0.65, 0.67 | 0.22, 0.23 | 0 |

The rest were refused, and no answer was wrong. Offered 3,000 a minute, C verified 277 and 303 of 750, and **11 and 5 answers were `suspect`** with no hostile relay. A had 8 such at 4,000.
C cannot be compared with A or B, so **opening receipts in the background is not shown to raise the rate.** It cut that step from 2.8 s of the thread's time in a run to 0.7 or 0.8. Two more machines lost so much time to their hosts that they showed nothing.

- **Fewer copies cost more.** With 64 queries a part's receipts take four datagrams. In one copy at 20% loss, 59% of full parts should lose one, and all three relays then collect again. Three copies beat two here. Two are kept for the sweeper's link, which binds in a larger fleet.
- **Ranks** are worked out while the first orders travel. A sample soon takes only the lowest thirty-second of the ranks, so the thread ranks few hosts, and the sample is the same.
- **Long ticks** for large sweeps, eight answers a tick, and no repeat for replies that wait to be opened were measured only together, in C. A tick that answered a whole sweep took up to 138 ms, and one of eight answers was not timed on a quiet machine. The overflows also had another cause, which C no longer has: the thread read only 1,024 datagrams between two ticks.

Small loops, best of nine, on an EPYC with AVX-512:

| Evaluating a question of two or three comparisons | ns |
|---|--:|
| Before | 109 |
| A whole word for the tag of a value | 96 |
| Comparisons that never become values | 86 |
| The look-up of a fact inlined | 82 |
| No look-up of packages for a question that reads none, and more inlining | 70 |

| µs for each signature | Signing | Checking one | In a batch of 4 | Of 12 | Of 60 |
|---|--:|--:|--:|--:|--:|
| AVX2 | 14 | 36 | 24 | 19 | 19 |
| AVX-512 IFMA, chosen at run time | 14 | 23 | 16 | 14 | 14 |

`.cargo/config.toml` turns the second on. Setting `RUSTFLAGS` overrides that.

## What failed, or was not built

- **Eight batches at once from the start** let one forger waste 493 checks, where a test allows 100. No more batches are now in flight than have been valid.
- **Reports under a MAC, with no check at the relay,** would remove most signatures. But a forger would then never convict itself, and an agent could frame its relay.
- **Starting a full sweep before the last has ended** verified 390 of 1,000 at 4,000 a minute, against 328, in one run each. The thread was the limit either way, so it was left out.
- **Sweeps of 128** would halve the sweeps' own cost, but a question would queue for up to 2 s of its 5.
- **A socket and a thread for each share of the stores** was not built.

## What is left

In B, about 0.34 CPU-seconds a question remain at 400,000, once 9.5 for each sweep and the idle cost are taken off. With a sweep every 0.9 s, 4,000 a minute would need 36 cores. A question must cost about 0.2, and a sweep under 8, before the pace is the limit.
Agents, relays and queriers each have about a third of it.
