# A new timing core, which has yet to ship

**The new core wins most of the simulator's hard scenes, and is better on the uneven fleet at full size. It is slower on the uniform one, and some tests still fail.** So the old one stays for now. [The draft of 0.3.0](draft-of-0.3.0.md) has a later form of the new one, with its page of rules.

## The problem

The old core has about 120 rules, and each fix added one. It refuses most questions while relays hide a fifth of a busy fleet, and keeps answers `suspect` while one machine or store is overloaded.

## What was built

Querier and relay share one estimator (quartiles of seven round trips), one retry rule and one controller. One function decides how long a part is waited for, and returns its reason. Sweeps are clocked by the hosts that are still missing, against the tolerance. In a sweep of several queries, the relays divide the witnesses.

The rules fit one page. **The code is no shorter:** 5,003 lines against 4,954, over the same files without their tests. The aim was half. The first draft failed 46 of 508 tests, and most of those needed a rule that it had left out.

## In the simulator

One fleet for the new core and four for the old, from seed 1000, so only large differences mean anything. The share is of questions that got the reply that the scene expects.

| Scene | Old | New |
|---|--:|--:|
| `fifth/dropped` | 38% | 100% |
| `fifth/like-overload` | 12% | 100% |
| `load/fleet-grows-slow` | 22% | 82% |
| `load/one-machine` | 2%, the rest `suspect` | 12%, the rest refused |
| `load/one-store` | 2% | 33% |
| `store/1000-without-lan` | 56% | 100% |
| `store/far-out-1800` | 0% | 100% |
| `late/first-700-large-uneven` | 100% | 92% |
| `fleet/uniform-50`, median | 1.05 s at 40,000 hosts | 0.70 s at 20,000 |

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

## What is left

Find what overflows under bursts, why answers wait for the direct path, and why prompt hosts are taken for slow. Seeds 9504668 and 10101648 fail. The whole scoreboard, and each rule's worth, have not been run.
