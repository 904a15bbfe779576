# An incident's load

## The problem

The benchmark asked only short questions about the whole fleet, at an even rate. In an incident, analysts also paste long indicators in volleys, look up single hosts, and keep monitors running. `fd6e1ac4` then refused over half of all questions, and no figure of ours showed it.
So `bench --mix incident` came first, and every later change was judged by it and by the other rows of `scripts/load-table`. [The lab's page](../docs/lab.md#an-incidents-load) says what they ask.

| Choice | Why | What it hides |
|---|---|---|
| Lookups are about hosts that are running. | The right answer about a host that is down is `incomplete`, which would count as a miss. | What such lookups cost. |
| A volley is one analyst's, and a burst is one token's. | That is how they come, and it is the hard case for fair shares. | |
| A monitor is on time if its last verified check is never older than its period and a tenth. | It holds for any schedule. Counting checks would reward a monitor that is checked twice and then starves. | Little, in a run longer than the period. In a shorter one it mostly tells whether the first check came. |
| Monitors have the analysts' mix, so half of them match many hosts and fire. | Quiet monitors would be the easy case. | |
| Only a lookup's own host counts towards the share that is unheard. | Ten answers a second that miss nobody would dilute it. | |
| The row of bursts has uniform links, with slow and absent hosts. | Uneven links have outages of their own, and the lab cannot combine the two. | |

Most questions of the mix are lookups, so its median says little. Read the line of each kind.

## How it was measured

One machine with 32 cores (AMD EPYC) played 400,000 uneven agents, 3,000 relays and five queriers. The newer `bench` asked and judged every fleet, those of `fd6e1ac4` too. A miss counts as 5 s, and the judge rejected no answer, except for four in [the last run](#one-more-run).

## Where it ended

`27c12b83` ran in turn with `fd6e1ac4` on the fresh seeds 92001 to 92003, both built with `CARGO_PROFILE_RELEASE_LTO=false`. Cells give the runs in order. The host withheld 0.6 of a core in the second new run, and next to nothing in the others.

    SEED=92002 BENCH='--monitors 0' scripts/load-table 50:15 600:12 incident:30 at-once:10 2000:10

**No target was met in full.** The rows are short, so a p99 is at or near the slowest answer, and none can show 99.9%. Figures marked * are from the one earlier run of `fd6e1ac4` below, and were not taken in turn.

| Load | Target | `fd6e1ac4` | Now |
|---|---|---|---|
| An incident for 90 s: verified, p99 | 99.9%, 3.0 s, for ten minutes | 256/560 in 45 s* | 1,135/1,140, 4.07 s |
| ...steady, and their median | | 52/90, 3.91* | 175/180, 2.97 |
| ...long | | 0/20* | 60/60, 3.99 |
| ...one host | | 204/450* | 900/900, 0.21, p99 1.29 |
| ...monitors on time | 99% | 109/500, with 200 allowed* | 500/500. They were under three minutes old, so this shows only that each had a verified check. |
| The same for 30 s, with no monitors | | | 379/380 and 378/380, p99 4.08 and 4.07 |
| 50 a minute, 12 questions, all verified: median | 1.75 s | 2.85, 2.80, 2.67 | 2.20, 2.18, 2.28 |
| ...slowest | p99 2.5 s | 3.80, 3.49, 3.54 | 3.32, 2.77, 2.90 |
| ...CPU-seconds a question | 9 | 18.8, 19.8, 21.5 | 15.8, 17.5, 15.9, partly from the cheaper lab |
| 600 a minute: verified of 120 | 99.9% | 120, 94, 99 | 120, 119, 120 |
| ...median | 2.2 s | 3.39, 3.59, 3.51 | 3.33, 3.15, 3.09 |
| ...p99 | 2.8 s | 4.05, a miss, a miss | 4.08, 4.03, 3.98 |
| 2,000 a minute, on two seeds | 99% | 22%* | 71%, 64% |
| 200 at once: verified | All | 19* | 108, 76, 106 |

The longer runs below had medians of 2.46 to 2.57 s at 50 a minute, on another seed and earlier commits. So take 2.2 as the good end.

**Under load, too many running hosts go unheard.** The promise is at most 1 in 10,000, and 5 on the worst class of link. The answers list those hosts, so they are not wrong. Each cell gives both figures for each run.

| Load | `fd6e1ac4` | Now |
|---|---|---|
| 50 a minute | 0.01 and 0.5; 0.02 and 1.0; 0 and 0 | 0 and 0; 0.03 and 0.1; 0.01 and 0.9 |
| 600 a minute | 0.55 and 4.0; 0.01 and 0; 0.04 and 0.1 | 0.22 and **15.5**; 0.10 and 0.4; 0.03 and 1.0 |
| An incident | 0.25 and 0.7*, of the answers that it gave | **3.11 and 43; 1.24 and 6.2; 1.23 and 5.4** |
| 2,000 a minute | 0.12 and 1.0* | **4.14 and 21**; 0.64 and **5.3** |
| 200 at once | 0.26 and 0.6* | 0.56 and **33; 4.14 and 30; 1.59 and 7.2** |

The likely cause is that a wide sweep closes at its deadline, 4 s, with hosts still to come. Earlier logs of a volley's sweep showed 143 and 190 hosts pending at the close. `fd6e1ac4` refused such questions.

| Missed | The bottleneck |
|---|---|
| The waits at 50 and 600 a minute | The tail from 90% to the last receipt takes 1.5 s or more. At 600 the queue adds 0.4 s. |
| The incident's p99 | A volley's sweep takes 4 s, and the long questions are 5% of all. |
| 2,000 a minute, and 200 at once | A sweep carries at most 110 questions, and a second cannot follow within 5 s. On this machine the work would fill nearly every core. |
| CPU | One sweep costs 11 CPU-seconds, about half of it in the kernel. |

[Where the time goes](where-the-time-goes.md#the-roofline) has the roofline. Not measured on this commit: an incident of ten minutes, loss in bursts, ten times the best rate, small stores, and a million hosts.

### One more run

`da5d06da`, on seed 92004, by itself. It is worse than the table above, and its monitors were in their steady state.

| Load | Verified | Unheard in 10,000, and on the worst class |
|---|---|---|
| An incident for 75 s, with 167 monitors due every minute | 908/960: steady 136/150, long 24/60, one host 748/750. 151 monitors were on time. | 1.59, 25 |
| 13,000 a minute for 6 s | 77/1,300, which is about 60% of the best rate | 2.62, 144 |
| Loss in bursts of 200 ms, at 600 a minute | 88/150, median 4.10 s | 1.21 |
| 20,000 small stores, at 50 a minute | 15/16, median 3.39 s | 0.04, 2.2 |

**The judge rejected 4 answers in the row of bursts.** Only the first reason was kept: it listed `s0012-camera-11`, "which did not match or was not running". That was [the lab's fault](bugs/r4-absent-hosts-answer-in-the-lab.md), as far as a small fleet can show.
On that seed the host is one of those that are down for good. The lab stopped such a host only once it had linked with all its relays, and with bursts it calls a fleet ready while up to 0.65% have not. So the host could still answer, while the truth took it for down. Since `932ea0fd` every such host is stopped when the fleet is ready.

## The way there

One run each, of 10 to 45 s a row, built with `CARGO_PROFILE_RELEASE_LTO=false`. The seed was 91002, except for the first two incidents (91001). A run took about ten minutes, so each line has several changes, and only the other entries time them alone, on smaller fleets.
Cells give verified of asked, and the median wait in seconds.

| Commit, and what was new | 50 a minute | 600 | 2,000 | 200 at once | Incident: steady, long, one host |
|---|---|---|---|---|---|
| `fd6e1ac4` | 30/30, 2.82 | 123/200, 3.69 | 87/400 | 19/200 | 52/90, 0/20, 204/450 |
| `60dcc58c`: the merged core | 30/30, 2.53 | 199/200, 3.40 | 153/400 | 64/200 | 90/90, 1/20, 442/450 at 2.60 |
| `79065ee6`: pages, lookups, full sweeps. **The host withheld 14 to 32% of the cores** | 27/30, 3.31 | 44/200 | 141/400 | 0/200 | 59/90, 0/20, 389/450 at 1.94 |
| `d3ae9b1a`: a fixed close, fewer knocks | 30/30, 2.49 | 195/200, 3.57 | 205/400 | 3/200 | 64/90, 0/40, 359/450 at 0.57 |
| `0bdb17c7`: witnesses in turn, flows visited for news | 25/25, 2.47 | 200/200, 3.32 | 265/400 | 11/400 | 51/60, 0/20, 271/300 at 0.66 (no monitors) |
| `c17c2856`: a thread for sockets, cheaper pages | 20/20, 2.46 | 150/150, 3.23 | 252/400 | 115/200 | 59/60, 18/20, 300/300 at 0.37 (no monitors) |
| `0584128a`: the direct path timed by its replies | 25/25, 2.47 | 148/150, 3.24 | | | |
| `c52009d6`: a longer gathering, cheaper lookups | 16/16, 2.57 | 150/150, 3.05 | 268/400 | 0/200 | 76/80, 0/20, 397/400 at 0.25 (just after an overload) |

| Commit | CPU-s a question at 50 | Idle cores | Unheard on the worst class of link, in 10,000: at 600, at 2,000, in an incident |
|---|--:|--:|---|
| `fd6e1ac4` | 19.1 | 4.3 | 15, 1.0, 0.7 |
| `60dcc58c` | 19.7 | 5.3 | 22, 135, 1.8 |
| `79065ee6` | 17.7 | | 18, 39, 17 |
| `d3ae9b1a` | 17.2 | 4.0 | 11, 0.2, 0.8 |
| `0bdb17c7` | 16.1 | | 2.8, 25, 1.5 |
| `c17c2856` | 16.0 | | 0.8, 14, 27 |
| `0584128a` | 16.2 | | 9.4 |
| `c52009d6` | 16.8 | | 0.4, 44, 4.0 |

From `79065ee6` on, the lab applies its delays more cheaply (`dcaa1fcc`). That part of the fall in CPU is no gain of the product's, and it was not timed alone at this size.

What these runs taught:

- **A sweep can be too wide.** One of 115 questions verified them all within 3.8 s. One of 129 heard the hosts and lacked witnesses from 1,080 parts, and one of 200 still had 172,000 hosts to hear at 3.9 s. At 6,000 a minute on the starved machine, sweeps of about 100 that overlapped verified none of 800.
- **Overload lingered.** After the sweep of 129, the next volley got two sweeps of one question. At `c52009d6` the pace of orders fell to an eighth at 2,000 a minute, and was at a fifth over a minute later.
- **Lookups rode in sweeps** for 6 s after a volley, and a lone one could start a sweep of the whole fleet. At `c17c2856` that made 42 sweeps in 30 s.
- **An honest fleet gave `suspect` answers** under load, for want of a witness: 5 of 1,360 at `60dcc58c`, and one or two in three later runs.
- **A machine that loses a quarter of its cores refuses questions even at 50 a minute.** Check what the host withheld before you trust a run.

With 20,000 small stores, `c52009d6` verified 12 of 12 at 50 a minute, with a median of 3.51 s. Its orders took 0.7 s to go out, and a question waited as long for its sweep.
A drill of `0584128a` at 300 a minute in three sites missed 0 of 153 in a rolling restart, 10 of 60 when the sweeper froze, 6 of 66 when a site was killed, and 6 of 64 when one lost packets. All those misses were asked before the fault. It was stopped for time during its last fault, before it had printed its count of wrong answers.
