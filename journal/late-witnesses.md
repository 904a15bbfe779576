# Late witnesses

## The problem

At 400,000 hosts on real sockets, with loss in bursts of 200 ms at 600 questions a minute, 24 to 41% of the answers were refused as spoiled by load, with no host pending. We guessed that they were judged too early, since a caller allows 5 s and they ended at 3.4 to 3.8 s.

That guess was wrong. Collection ends 4.0 s after the question, and the logged age was the sweep's, without the time in the queue. In the simulator every such answer had waited until its deadline, and nearly all lacked over a tenth of their matches' witnesses, in many stores. In several sweeps the typical receipt was only 0.1 to 0.4 s late, while the last tenth of the witnesses were 1.5 to 2.2 s late.

The path with no relay exists to fetch overdue witnesses, and three rules kept it from that.

- It fetched none while the sweep was lagging, and late witnesses were themselves enough to count as a lag.
- It asked at most 600 hosts for a sweep of up to 31 queries.
- A part's witnesses were overdue only some time after its latest request, and every query's turn brought another.

## What was tried

Each run is `simulate --agents 20000 --rate 600 --questions 60 --burst-ms 200 --uneven slow,absent --machines 1 --slowest 1`, with a machine that is nearly full. Each cell is one run.

| Change | Verified of 60, at 100,000 datagrams a second, seeds 1 and 2 | Median at 110,000, seed 1 |
|---|---|---|
| None | 22, 41 | 3.19 s |
| Put off repeats by the typical receipt's lateness | 8 | |
| The same, or by the typical witness's | 11 | |
| Give new requests to the primary alone, even after a repeat | 26 | 3.04 s |
| Leave the primary alone for a third as long | | 3.28 s, and one refused |
| A. Only a late typical receipt shuts the path | | 3.06 s |
| A, and B: 600 more hosts for every four queries | | 2.94 s |
| A, B and C: further requests put off "overdue" by 0.7 s at most. The path shuts at 0.7 s. | 49, 59 | 2.78 s |
| **The same, shut at 1 s, and with at most 4,800 hosts** | **53, 59** | |
| A, B and C, never shut, and with new requests to the primary alone | 56, 58 | 2.76 s |

Patience made things much worse: the witnesses were lost, and not only queued. The last row gains too little to give up the guard against a real queue. The limit of 4,800 is a guess at what the sweeper's thread can bear, which the simulator does not charge for.

## What is left

- At 2,000 a minute on uneven links, the simulator verified all 130 with and without the last row's changes. It did not reproduce the refusals of real sockets at that rate, where answers lacked 12 to 21% of their witnesses.
- In a volley of 200 at 20,000 hosts, before the change, 8 rare questions were refused for lack of four or five witnesses in one or two stores. That was not run again.
- One run at 2,000 a minute, before the change, had 19 of 160 answers `suspect` with no fault. Over 500 of 20,000 hosts were pending, which filled the path's bound for receipts. That was not traced further.
- The window, and how a volley is split, are unchanged.
