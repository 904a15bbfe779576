# At 600 a minute, questions run out of time before they are queued

**State:** partly fixed.

**Found by** a model measuring the fleet at full size.

**How it showed.** With 400,000 uneven agents and 600 questions a minute, about half were refused or `incomplete`, with 17 to 19 of 32 cores busy.

**Cause.** The protocol's thread gave commands 1 ms after each turn at its sockets and timers. Under load a turn takes 22 ms at the median, and up to 160. So commands queued, and a question needs two in a row. The others include reads of each question's progress, which `bench --json` follows.

**Fix.** While the thread is behind with its timers, commands get as long as the last turn took.

**Measured.** `tallyproof-lab up --agents 400000 --churn 1`, and then `bench --attach --distinct --json --rate 600`, in release builds alone on 32 cores, with temporary log lines for each sweep. Each row is one run. "After" also has the first form of [the direct path's fix](r3-j35-direct-path-outlasts-a-question.md), so the two were not measured apart. No answer was wrong.

| Fleet, seed | | Verified | Refused | `incomplete` or `suspect` | Lost before the queue: median, worst |
|---|---|--:|--:|--:|--:|
| `--profile uneven`, 71000 | Before | 109 of 250 | 131 | 10 | |
| `--profile uneven`, 71010 | Before | 111 of 250 | 132 | 7 | 0.74, 2.76 s |
| | After | 241 of 250 | 7 | 2 | 0.12, 0.19 s |
| `--burst-ms 200`, 71012 | Before | 51 of 150 | 99 | 0 | 0.17, 2.48 s |
| | After | **58 of 150** | 92 | 0 | 0.12, 0.25 s |

The last column includes the 0.1 s that a forwarded question keeps for its reply.

**A wrong guess.** Capping the direct path's round trip at the relays', and asking no part while its receipts still came, gave 144 of 250 on seed 71000.

**Test.** `commands_are_not_starved_by_sweeps_that_keep_the_thread_busy` in `crates/overlay/src/lib.rs`.

**Cost.** A flood of commands can take half of a busy thread.

**What is left.** [In turn with `23f36eb5`](../full-size-after-the-fixes.md#at-600-a-minute-against-23f36eb5), on a machine whose host was busy, `482f67fe` verified 42, 137 and 167 of 450, against 81, 319 and 375. The rest were refused. With cores to spare, `23f36eb5` had verified over 99%.

K35 is the same with loss in bursts. [At 50 a minute](../full-size-after-the-fixes.md#loss-in-bursts) on that machine, 17, 24 and 40 of 40 were verified. At 600 a minute, sweeps of a dozen queries count as overloaded while half of the cores are idle. Their oldest questions have queued for 1.3 s, and miss their deadlines.
