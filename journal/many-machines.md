# Many machines

**With receipts, Larkspur misses its target on 30 machines, and verifies fewer questions there than round 1 did.** We wanted all verified at 50 a minute, with a p99 of 1.5 s.
Two runs of 300 verified 233 and 52, and one without LANs 128, where round 1 verified 170 of 180. A quiet fleet answers in 1.1 s against round 1's 3 s, and in 0.64 s on 100 machines.
But once one machine falls behind, the retries keep it there. No answer was wrong in any run: the misses are `suspect`, `incomplete` or refused.

## Round 2

Measured at `7e2525d` with shipped defaults, on [round 1's setting](#the-setting), except that queriers had 4 cores. We had 110 machines, and did not ask for more.

    tallyproof-lab up --dir /tmp/lab --agents 400000 --seed $SEED --machines ... --machine $I \
        --loss 0 --lan-loss 0.2 --delay-ms 0 --jitter-ms 0 --churn 1 --no-sharing --no-offload
    tallyproof-lab bench --attach --dir /tmp/lab --questions 300

LANs stay inside a machine, so the lab made their loss. `bench` ran on a querier's machine, often the leader's, so no facts changed during a run.
Up to five fleets ran at once, and may have slowed each other through the hosts that they shared. Those of 10, 15 and 20 machines shared their queriers' machines with another.
Processors differ by up to a factor of two, and we did not rerun round 1 on these. A, B and C are different sets of 30. Waits are of all replies, misses included; none took over 4.7 s.

### At 50 a minute

Each run starts on a new fleet.

| Machines | LANs | Verified and saved | p50 | p99, or slowest of fewer than 300 |
|---|---|--:|--:|--:|
| 30, A | yes | **233 of 300** | 1.32 s | miss |
| its first 250 s, while only one other fleet ran | | 198 of 201 | 1.13 s | miss |
| 30, B, where other tenants took 1.5 to 2 cores of one or two machines | yes | **52 of 300** | 2.07 s | miss |
| 30, B | no | **128 of 300** | 3.92 s | miss |
| 50 | no | 54 of 80 | 3.55 s | miss |
| 10 | yes | 0 of 25 | 3.95 s | miss |
| 15 | yes | 21 of 25 | 3.32 s | miss |
| 20 | yes | 9 of 20 | 2.66 s | miss |
| 50 | yes | 30 of 30 | 0.78 s | 1.11 s |
| 100 | yes | 50 of 50 | 0.64 s | 0.93 s |

Without LANs this is well behind round 1, which verified all 180 on 60 machines with medians near 1 s.

### At higher rates

With LANs, for 30 s each, in the order given, on one fleet of each size.

| Machines | Verified and saved, at each rate a minute |
|--:|---|
| 10 | 150: 0 of 75. 300: 0 of 150 |
| 15 | 300: 14 of 150. 600: 93 of 300 |
| 20 | 300: 0 of 150. 450: 19 of 225 |
| 30, A | 600, for 60 s from cold: 374 of 600, but 309 of the last 316, in about 2.7 s. 900: 212 of 450. 450: 167 of 225 |
| 50 | 600: 40 of 300. 900: **450 of 450**, p50 2.13 s, p99 4.00 s. 300: 51 of 150 |
| 100 | 600: 288 of 300, p50 1.76 s. 1,200: 101 of 600 |

**So we cannot give a highest rate that holds at any size.** The same 50 machines failed at 600, carried 900, and then failed at 300. The capacity is there, but a step up in load, or one slow machine,
can start a collapse that lasts 20 s or more. One start on 50 machines was void, as its ports were taken, and a last run on 15 was stopped before it reported.

### Failures

| Machines, rate | What failed, in mid-run | Outcome |
|---|---|---|
| 30, 50 | The leader, and all 360 relays of three machines | 17 of 18 verified before. Then 10 `suspect` in a row, over about 11 s, and 12 of the last 13 verified |
| 30, 300 | The same | 69 of 250. The fleet had collapsed before the fault, and verified 39 of the last 56 after it |
| 100, 300 | The leader, and all 316 relays of ten machines | 66 of 82 before, 22 of 60 in the next 11 s, then 106 of 108 |
| 30, 50 | Three whole machines cut off, the leader's among them | 14 of 14 before. All 26 after were `suspect`, as they should be. For 11 s they lacked up to 219,000 hosts, where 35,000 were gone |
| 30, 100 analysts a minute | The leader's power cut for 5 s, under `check` | Every promise kept. All 99 saved answers read back the same, in 7,978 reads. But only 56 were verified |

### What limits it

**Retries go to the place that is already full.** A machine holds 16,000 agents, and with LANs it sends about 20,000 datagrams a second. When its receipts are late, the next trip asks each missing host
directly, through all three relays, with copies and repeats. That trip is paced as if those hosts were spread over the fleet, and the pacer leaves out the slowest tenth, so it does not slow down for one machine in 25.
B's slowest machine then received 59,000 datagrams a second instead of 16,000, and its interface dropped 35,000. One machine is 4% of the hosts, which is over the tolerance, so the answers are `suspect`.
Under load the other machines follow, and at worst a sweep heard 15 hosts. We did not trace that stage. Up to 2,979 honest relays were named in a run, without proof.

**Without LANs a sweep does not fit.** Seven datagrams a host are 112,000 for each machine. The spread stayed at its limit of 1.5 s, and interfaces still dropped a fifth of what they were given.

**A change of leader starts cold.** After the leader was killed, every other querier had swept too, each starting from a spread of 90 ms where this fleet needs 400.
We think that this explains much of the 11 s, but did not test it alone.

### What we tried

None of it is shipped. These ran once each, in this order, on B, with one seed, at 50 a minute. Other tenants took 1.5 to 1.9 cores of its slowest machine, but only 1.0 in the last run,
which also had no other fleet beside it. The changes are to how a part is asked again when it has been heard, and more than 8 of its hosts have not.

| Change | Verified and saved | p50 | Slowest | Dropped a second by the slowest machine |
|---|--:|--:|--:|--:|
| One relay in each trip, ten times more slowly, and a pacer that follows the slowest 2% | 40 of 40 | 1.20 s | 2.04 s | 660 |
| None | 6 of 40 | 1.99 s | miss | 35,200 |
| One relay in each trip, ten times more slowly | 40 of 40 | 1.10 s | 2.18 s | 540 |
| Ten times more slowly, alone (on `48f5f90`) | 19 of 90 | 3.94 s | miss | 30,700 |
| One relay in each trip, alone | 40 of 40 | 1.29 s | 2.59 s | 2,300 |

On C, the first of these verified 56 of 60 at 50 a minute, and 239 of 400 at 600 from cold, with at most 19,000 hosts unheard where A had 314,000. Slower retries alone verified 332 of 600 on A.
Without LANs, two copies each way and five attempts verified 46 of 60 on C, with a median of 3.1 s.

Asking one relay at a time is the lead to follow, but **as we built it, it is not safe.** A batch may end after its second trip, so a hostile relay that lets a few hosts through could keep the rest from an honest route.
It needs a rule that every relay has had its turn before a host is given up, and a run of the attacks.

## Round 1

**On 60 machines, Larkspur holds its 50 questions a minute:** 180 of 180 were verified and saved, with medians of 0.8 to 1.1 s and worst waits of 1.0, 1.9 and 4.0 s.
On 30 it is at the limit of their network interfaces, and misses one question in 18. We wanted 1,000 machines, asked for that or a few hundred several times, and 60 were the most that could be had.
[overrun.md](overrun.md) has what these runs taught the protocol.

### The setting

Virtual machines on AMD EPYC hosts with other tenants. Five of 2 cores ran a querier each, and the others, of 6 cores, ran the relays and agents. The network made the loss and delay: 20% each way,
a round trip of 40 to 60 ms, an MTU of 1,500. It left alone the links between queriers, and those that stayed inside one machine. Sharing and offload were off.

    tallyproof-lab up --dir /tmp/lab --agents 400000 --seed $SEED --machines ... --machine $I \
        --loss 0 --delay-ms 0 --jitter-ms 0 --no-sharing --no-offload
    tallyproof-lab bench --attach --dir /tmp/lab --questions 60

Each machine's traffic went through a tunnel with one thread and a queue of 2,000 packets, which is slower than a real interface and whose CPU is counted below. It sent up to 190,000 datagrams a second, and
under 100,000 where other tenants took half of the machine's cores, as they did on one or two in most runs. Larkspur was ready in 7 to 13 s, and took 15 to 22 GB in all.

All runs are at 50 a minute, and start on a new fleet unless they say otherwise, so they include the time that it takes to learn its network. Each is short, so its worst wait is also its p99.
No answer listed a host that does not match, convicted an honest relay, or had evidence that failed, and no reply took over 4.85 s. Datagrams are per question, with upkeep. Cores are the busiest machine's average, with its tunnel's in brackets.

### Larkspur

| Machines | Commit | Verified and saved | Exact up to 100 | p50 | p90 | Worst | Datagrams | Cores |
|--:|---|--:|--:|--:|--:|--:|--:|--:|
| **60** | `4703837` | 60 of 60 | 23 of 24 | 0.80 s | 1.33 s | 1.93 s | 1.9 M | 1.0 (0.25) |
| | | 60 of 60 | 24 of 24 | 0.78 s | 0.90 s | 1.03 s | 1.7 M | 0.9 (0.23) |
| | | 60 of 60 | 26 of 26 | 1.11 s | 2.34 s | 4.02 s | 2.4 M | 1.3 (0.39) |
| **30** | `c2a466d` | 57 of 60 | 18 of 25 | 2.98 s | 4.03 s | miss | 2.9 M | 2.2 (0.62) |
| | | 57 of 60 | 20 of 26 | 3.18 s | 4.02 s | miss | 2.7 M | 1.9 (0.57) |
| | | 56 of 60 | 16 of 25 | 3.04 s | 4.02 s | miss | 2.7 M | 2.0 (0.56) |
| Another 30 | `c29d5c7` | 59 of 60 | 20 of 25 | 2.75 s | 4.02 s | miss | 2.7 M | 2.4 (0.65) |
| | | 60 of 60 | 24 of 26 | 2.62 s | 4.02 s | 4.03 s | 2.6 M | 2.4 (0.67) |
| | | 58 of 60 | 22 of 25 | 1.85 s | 4.02 s | miss | 2.3 M | 2.2 (0.60) |
| The same 30 | `f35f9dc` | 59 of 60 | 23 of 25 | 1.95 s | 3.61 s | miss | 2.3 M | 2.1 (0.54) |
| | | 60 of 60 | 25 of 26 | 1.78 s | 3.52 s | 3.97 s | 2.3 M | 2.2 (0.57) |
| | | 57 of 60 | 20 of 25 | 2.09 s | 4.02 s | miss | 2.8 M | 2.3 (0.61) |
| The same 30, before any of it | `a878c06` | 31 of 40 | 7 of 16 | 3.51 s | miss | miss | 5.7 M | 3.1 (0.77) |
| | | 18 of 40 | 3 of 16 | miss | miss | miss | 7.9 M | 3.6 (0.80) |
| | | 32 of 40 | 10 of 17 | 2.77 s | miss | miss | 5.6 M | 2.5 (0.63) |

The last two runs of `a878c06` took turns with `f35f9dc`. **The final code did worse on its 30 machines than `c29d5c7` on its own,** and we cannot say whether that is the machines or
[the later changes](overrun.md#what-a-review-found), which make it slower to believe in an overrun. Traced builds between these commits verified 60 of 60, 35 of 40, and 62 of 70 with failures; one more run was void, as two machines did not start.

On 60 machines the busiest relay used 41 to 56 ms a question, a querier's machine averaged at most 0.14 cores, and the busiest second of the two busiest machines took 3.4 cores. A question cost
28 to 34 CPU-seconds without the tunnels, two thirds of it in agents, which here each check the querier's signature.

### A tenth of the machines fail

| Machines | What failed, in mid-run | Before | After |
|--:|---|---|---|
| 60 | A querier, and all 327 relays of six machines | 19 of 19, at most 1.12 s | 31 of 31, p50 0.95 s, at most 3.87 s |
| 60 | Six whole machines cut off: a querier, and 9% of the relays and hosts | 27 of 27, at most 2.19 s | All 23 `suspect`, as they should be, in 2.4 to 4.1 s |
| 30, `c29d5c7` | A querier, and all 360 relays of three machines | 30 of 30, at most 1.74 s | 19 of 20, p50 3.95 s |
| 30, `f35f9dc` | The same | 29 of 29, at most 1.80 s | 41 of 41, p50 3.10 s |
| 30, `f35f9dc` | Three whole machines cut off | 32 verified, and one not saved as they went | 36 `suspect`, and one sample `verified` |

The runs that kill relays reused the fleet of the run before.

### Old against new, in turn

100,000 agents on 12 machines put about as many on an interface as Larkspur does on 30. Three seeds, and 50 questions in each run:

| | `3ed88cf` | `702a03e` |
|---|--:|--:|
| Verified and saved | 49, 49, 48 | 50, 50, 50 |
| Exact up to 100, of 25 | 22, 21, 22 | 24, 24, 25 |
| Verified, but over 15% short | 2, 2, 1 | 0, 0, 0 |
| p50 (s) | 2.26, 2.26, 1.68 | 0.95, 1.06, 1.02 |
| Worst (s) | miss, miss, miss | 2.53, 3.08, 3.00 |
| Datagrams a question | 1.3, 1.3, 1.1 M | 0.7, 0.8, 0.8 M |

### What limits it

**Interfaces.** A question that few hosts match takes 2.4 million datagrams to reach 400,000 agents, which is a second or more for 25 such interfaces. The slowest machine sets the pace, and
when it cannot keep up even with the longest period, its hosts look like the few that may be offline. So **on a full network a verified, `exact` count is often a little short:** usually by one or two, and at worst 66 for 73.
Its `interval` allows for the silence. Honest relays get named too, without proof: up to 161 in a run.

**Cores.** We also had 23 machines of 2 cores, where CPU ran out first, and nothing here helps with that.

| Agents on 18 such machines | Verified and saved | p50 |
|---|--:|--:|
| 100,000, in two runs | 53 of 60; 40 of 40 | 2.89; 2.00 s |
| The same with the older code | 40 of 40 | 2.17 s |
| 100,000, with each machine held to 100 Mbit/s | 41 of 60 | 3.50 s |
| 200,000 | **1 of 60** | miss |
| 200,000 with sharing on | 60 of 60 | 1.19 s |

The starved fleet said `suspect` 55 times and refused only 4 questions. It should refuse more, and its store checks should give way, but neither does with so few questions in flight.

### The first attempt

At `963f53a` and `a2097a4`, on 25 machines, 100,000 agents held 50 questions a minute, but 400,000 only 15, and 10 of 50 were verified at Larkspur's rate. We gave each relay a share of its machine's interface, with a
lab flag. That took a lone rare question from 2.9 to 1.1 s, and we thought it the cure. Under load it was worse than nothing, because its queue spent the interface on waves whose time had passed: 200,000 agents verified 33 of 60
with it and 52 without.
