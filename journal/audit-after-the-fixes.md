# The audit after the fixes

Someone in the project who wrote none of the audited code repeated the audit of the 85 promises that were listed at `5bb9bfa`, on three fresh seeds.
No answer was wrong or lost, and of the seven rows that `5bb9bfa` broke only one still broke: for under 3 s after one kind of fault, answers that were due as `verified` were `suspect`.

## The runs

Five queriers, the relays and about 240 agents in 20 stores were each a process of the release programs, on eight cores. Links and LANs lost 20% of datagrams.
Clients asked, read, enrolled and revoked while nodes were killed, paused, cut off, cloned, and restarted on old, empty or damaged disks. Each run took 11 minutes, and played every scene.
The recorder, the checker and their allowances were those used at `5bb9bfa`. They are outside the repository.

| Seed | Commit | Relays | Scenes | Questions | Requests | Slowest | Rows kept, of 67 | Broken |
|---|---|--:|--:|--:|--:|--:|--:|---|
| 7101 | `12f2a59` | 24 | 55 | 2,851 | 36,987 | 4.61 s | 65, and D34 (broken LANs) untested | D1, in 4 of 1,033 |
| 7102 | `33f4233` | 110 | 56 | 2,941 | 37,952 | 4.62 s | 67 | |
| 7103 | `bd2684d` | 24 | 56 | 2,884 | 36,136 | 4.62 s | 66 | D1, in 5 of 1,056 |

B3 (replays), D18 (rewordings), D19 (clones), D23 (`ask` in time), D51 (old registries) and D67 (running hosts are heard) were broken at `5bb9bfa`, and were kept in all three.
Builds, tests and benchmarks shared the machine throughout, at a lower priority. The recorder stalled once, for 0.4 s in seed 7103, and not near a failure.

## The broken row

D1 says that with a path to every store and three ready queriers, answers are saved and `verified`.
All nine misses came just after the leader was left with one top relay, which could not reach some stores. It saved `suspect` answers with over 3 s left, and gave way only afterwards, since nothing waited for the other querier's trial.

This is the rest of [bug 74](bugs/74-a-leader-that-hears-less.md), and is **partly fixed** in `8abf7f4`. That file says what is left. These short runs played only such faults:

| Programs | Seed | Scenes | Due answers kept |
|---|---|---|--:|
| Debug, holding poor answers for the trial | 7101001 | That fault, nine times | 173 of 183 |
| Debug, also clearing the pause between trials on giving way | 7101001 | The same | 183 of 183 |
| Release, `8abf7f4`, 110 relays | 7104 | Eight faults of the leader's links and of relays, that one among them | 130 of 130 |

The auditor wrote this fix, so these runs are no independent check of it.

## Questions about one store

Row B7 wants `suspect` while relays hide over a fifth of the fleet. The saved checker leaves out questions whose own scope is not hidden, so a copy without that exception checked the same three records.
The saved one counted 103, 83 and 75 answers, and the copy 108, 92 and 80. All were `suspect`, including the 19 that had been left out.

The checker's self-test tells 39 lies in a true record. Both versions caught 36 in seed 7101 and 38 in seed 7102, and each lie was caught in at least one.
Three lies fell in a replay, where a miss counts against B3 and not against the row that the self-test looks at. One moved a host between two groups, and a host with a clone could rightly have been in either.

## What it cannot show

- **No full run covers the commits after `bd2684d`,** which include changes to waiting, leases and replays.
- Sixteen of the promises are not checked, among them the full size. A few hundred agents are never sampled, and cause no congestion.
- Links have no delay and no limit of rate. Relays only drop, and nothing forges.
- Disks are in memory, and never fill, hang or lose power.
- It plays no clock jumps, restores, replaced queriers, costly questions or hostile group values.
- Some bugs showed in only one run of three at `5bb9bfa`, so three runs can miss such a bug.
