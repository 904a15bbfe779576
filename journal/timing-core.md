# The timing core

**The new core wins most of the simulator's hard scenes, and is faster than the old one at full size. It misses every target for the wait, and still refuses many questions under bursts of loss.** The old core here is that of `9816bd34`, and the figures are from before [the merge](#the-merge).

## The problem

The old core had about 120 rules, and each fix added one. It refused most questions while relays hid a fifth of a busy fleet, and kept answers `suspect` while one machine or store was overloaded.

## What was built

Querier and relay share one estimator (quartiles of seven round trips), one retry rule and one controller. One function decides how long a part is waited for, and returns its reason. Sweeps are clocked by the hosts that are still missing, against the tolerance. In a sweep of several queries, the relays divide the witnesses.

The rules fit one page. **The code is no shorter:** 5,003 lines against 4,954, over the same files without their tests. The aim was half. The first draft failed 46 of 508 tests, and most of those needed a rule that it had left out.

## In the simulator

One fleet for the new core and four for the old, from seed 1000, so only large differences mean anything. The share is of questions that got the reply that the scene expects.

| Scene | Old | First draft | As it landed |
|---|--:|--:|--:|
| `fifth/dropped` | 38% | 100% | 100% |
| `fifth/like-overload` | 12% | 100% | 97% |
| `fifth/mixed-modes` | 20% | | 74% |
| `load/fleet-grows-slow` | 22% | 82% | 58% |
| `load/long` | 64% | | 99.7% |
| `load/one-machine` | 2%, the rest `suspect` | 12% | 13%, most of the rest refused |
| `load/one-store` | 2% | 33% | 41% |
| `load/tenfold`, 5 s after it ends | 80% | | 100% |
| `store/1000-without-lan` | 56% | 100% | 100% |
| `store/far-out-1800` | 0% | 100% | 100% |
| `store/far-cold-leader` | 31 of 32 | | 7 of 8 |
| `late/first-700-large-uneven` | 48 of 48 | 92% | 143 of 144 |

## On real sockets

400,000 agents on 32 cores, with churn and every question different. Each cell is one run of 25 s, of two drafts on different seeds: the share verified, the median and the slowest hundredth. No answer was wrong, and no relay was named.

| Fleet, and questions a minute | First draft | Second draft |
|---|---|---|
| Uniform, 50 | 100%, 1.45, 2.17 s | 100%, 1.51, 2.42 s |
| The same with `patience_ms` of 0 | 100%, 1.24, 1.88 s | 100%, 1.00, 1.49 s |
| Uniform, 600 | 100%, 1.72, 2.86 s | 100%, 1.50, 2.75 s |
| Uneven, 50 | 100%, 2.59, 2.90 s | 100%, 2.41, 2.85 s |
| Uneven, 600 | **70%**, 3.41 s | **91%**, 3.37 s |
| Bursts of 200 ms, 600 | **54%**, 4.05 s | **16%** |

At 20,000 hosts the simulator verified every question under those bursts. On the uniform fleet, most lone answers waited last for the path with no relay, which the simulator at that size hardly showed. So it has now chosen wrongly three times.

I took those misses for the new core's own, since `23f36eb5` verified 96% and 84% there. That was wrong: **the old core, as it now is, does worse.** These are one run of 20 s each, in turn, on the same fleets and with no warm-up.

| Fleet, and questions a minute | Old core, `ee83b30c` | Third draft |
|---|---|---|
| Uniform, 50 | 100%, 1.44, 2.43 s | 100%, **2.09**, 2.41 s |
| Uniform, 600 | 100%, 2.12, 2.97 s | 100%, **2.50**, 2.98 s |
| Uneven, 50 | 100%, 2.82, 3.93 s | 100%, 2.54, 3.11 s |
| Uneven, 600 | **69%**, 3.75 s | 100%, 2.95, 3.88 s |
| Bursts of 200 ms, 600 | **25%** | **27%** |

The likeliest cause is the path with no relay, for which most of the old core's answers waited last. On the uniform fleet, most of the third draft's lone answers waited for hosts that it took for slow.

## What failed, and why

- **Telling a queue by the lower quartile of the flows' delays** missed a shared link that drops a third of the requests. The upper quartile took bursts of loss for a queue, and stretched every sweep to 0.9 s. Comparing a sweep's later flows with its first ones passes both in the simulator.
- **Narrowing a sweep whenever it was too late** left it one query wide behind a slow machine, whose cost is for each sweep. Only late witnesses now narrow it.
- **Starting a sweep only when a question would otherwise be refused** left each with the least time, and spoiled them in a fleet that was merely far away.
- **Repeating to a far store before any reply is due** used up its budget, so that older sweeps never finished. That now happens only while the budget has room.
- **Judging a collector's silence by its own job, and a pass by the whole store,** had large stores asked host by host.
- **Dividing the witnesses in repeats too** lost two thirds of them over one honest route, since shares and routes both turned by threes.
- **Refusing any spoiled answer while replies were late** let relays delay three stores, hide a fifth, and have all 100 questions refused. Twenty stolen agents did the same. Now the late stores must explain what is missing, and only witnesses that chance has drawn count as late.
- **Growing wary once two stores had a slow host** was set off by hosts that return from a crash, and cost every answer 0.4 s.
- **Backing off over a single route** left 13 hosts in reach unheard in 600 seeds, against 3. Without it, other seeds gave 3 against 4.

## What traces of single sweeps found

Each was found by printing which part an answer had waited for last. The figures are the simulator's unless they say otherwise, and each is of one seed.

| Fault | Change | Gain |
|---|---|---|
| The direct path counted hosts that were long dead among a part's missing ones, so it took one new death for an outage, and asked 0.2 s later | It counts those that should be running | With 150,000 hosts, such parts were given up at 0.8 to 0.85 s, and the others at 0.63 s |
| One absent host that came back late held its store open for another round trip | Only several do, or one in a closed store | It was behind the two slowest of 26 uneven answers |
| A lone question waited up to 0.9 s for the last hosts of the one before | It waits for nine tenths | With the two rows above, the slowest of 30 fell from 3.18 to 2.74 s, and uplinks carried 14% more, since fewer questions shared a sweep |
| Under bursts, chance alone made later flows seem 100 to 170 ms slower than the first, though computing was free. The pace fell to a fifteenth | The quartiles must differ by over a standard error. Two missed a real queue | On real sockets, the spread fell from 0.9 s to under 0.53 s |
| A host that was 0.7 s late was missed whenever its first try was lost | The wary patience includes a retry | 96.9% to 99.3% heard, for up to 0.2 s more |
| On 30 machines, the width fell from 64 to 6, though the cost was in the receipts | Queries that cost less than the hosts are never refused, and no sweep starts into a backlog | Not measured alone |
| A wide sweep's witnesses held up the next, which was then wide too: 1.35 s apart, against 0.87 s | Only receipts hold it up | Not measured alone |

**Doubling the pause between repeats** did not help under bursts. It saved 7% of the requests, and the median wait rose from 1.76 to 2.03 s. The repeats are mostly needed: at 36% lost round trips, the least is 47,000 requests for 100,000 hosts, and relays sent 58,000.
Skipping the checks of unproven routes under load saved nothing that showed.

## As it landed

One run each of `91c0503f`, with 400,000 agents on 32 cores, churn, and every question different. The uniform fleet was run in turn with `23f36eb5`, which is still 0.1 to 0.3 s faster there. No answer was wrong, and no relay was named.

| Fleet, and questions a minute | Verified | Median, p99 | Target | Running hosts unheard, in 10,000 |
|---|--:|--:|--:|--:|
| Uneven, 50 | 33 of 33 | 2.35, 3.08 s | 1.8, 2.6 s | 0.01 |
| Uneven, 600 | 300 of 300 | 3.06, 3.98 s | 2.2, 3.0 s | 0.02 |
| Bursts of 200 ms, 600 | **113 of 200** | 4.03 s | 99% | 0.02 |

I expected the uneven fleet at 600 to gain half a second once witnesses no longer held up the next sweep. Its median did not move, though its three refusals in 200 went.
Nor has a gain been shown for keeping an agent's open sweeps out of its own structure, or for the lab's lazier alarms. The machines before and after differed by more than those could save.

## The merge

The old core gained fixes while the new one was a draft. Each was carried over, and 204 tests of load and waiting were then run as the old core had them. Three failed, and three expected failures passed. [The tests that changed](merge-tests-of-the-closing-rule.md) are those of trials.

| Fix | Where it is now |
|---|---|
| A freeze stops the sweep's clocks, and a caller's hurry blames no host | `sweep/own_time.rs`, on the new flows |
| Narrow questions wait for every part while a fifth may be hidden. An answer waits for its first witness, and a small count for many neighbours. The last wait is named | `sweep/closing.rs` |
| Open sweeps learn of slow hosts, and a host whose reply cannot be checked is asked to name its run | `sweep/mod.rs`, `sweep/flow.rs` |
| A hidden fifth is flagged, and not refused | `sweep/hiding.rs`. While its finding stands, no lateness counts as overload. The old core also lifted its limits and shortened the time that a sweep needs, and the new one needs neither |

| What failed | Cause | Change |
|---|---|---|
| Receipts of a hidden quarter, released after each answer, had 43 of 100 questions refused | The new core ruled the load out only by a lone question, after 7 s | The finding of hiding, which now needs most of the fleet to have been heard |
| With that, a stalled machine with a fifth of a late fleet gave 23 `suspect` answers of 60 | I took a fleet for prompt if it met no queue, but the estimates had taken its delay for distance | It is prompt if its bulk came within 0.7 s |
| A store that had become 1.6 s slow was heard, and its witnesses were given up | They were timed by its usual round trip | They may take as long as its receipts did |
| A host that is 0.4 s slow was heard just in time, so was not noted as slow, and was missed next time | Any threshold for "slow" that equals the patience has such a band | A host that was last heard with no time for a retry gets one more. None of 20 seeds then failed. To note it as slow passed too, but would cost 1.4 s whenever such a host dies |

## What is left

At 600 questions a minute, every fleet keeps 21 to 28 of the 32 cores busy, so the queue for a sweep is set by its CPU, and no rule can shorten it. Each rule's worth, when it alone is switched off, has not been measured.
