# A draft of 0.3.0 that did not ship

[One patch](../experiments/patches/draft-of-0.3.0.patch.xz) against `9816bd34` holds all of it: a new timing core, takeover of open sweeps, extra paths round dead relays, hunts, stacks, exact groups, 5,000 monitors, a Python client and a shorter manual. Its own journal entries are inside, among them `figures-of-0.3.0.md` and two audits.

**Since 0.2.1,** most of it has been [mended and merged](second-reading-of-the-merge.md), but not its monitors, its elections or its manual.

## What failed

- CI refused it twice, each time for one test. [Both tests had races](bugs/r3-tests-that-fail-by-chance.md) that `9816bd34` has too.
- Its last commit had no audit or benchmark. The one before broke two rows of the audit, and several of its tests are weaker than those that they replace.
- At ten times its best load, 263 questions were refused as "the sweeper was lost", with no fault.

## Its figures

400,000 agents on one machine with 32 cores, one short run each. No answer was wrong.

| Fleet, and questions a minute | Verified | Median, p99 | Target |
|---|--:|--:|--:|
| Uniform, 600 | 200 of 200 | 1.88, 3.01 s | 0.9, 2.1 s |
| Uniform, 2,000 | 489 of 500 | 2.93 s, a miss | 99% at 4,000 |
| Uniform with loss in bursts, 600 | 113 of 200 | 4.03 s, a miss | 99% |
| Uneven, 50 | 33 of 33 | 2.35, 3.08 s | 1.8, 2.6 s |
| Uneven, 600 | 300 of 300 | 3.10, 3.86 s | 2.2, 3.0 s |
| Uneven with hostile relays, 600 | 575 of 600 | 3.42 s, a miss | 2.6, 3.6 s |

## Its bugs that the shipped code may share

| What its audits and known issues record | In the shipped code |
|---|---|
| An interval lacks later hosts while a restore is unfinished. | Shared, as K23. |
| A frozen host is missing from complete late records, since its backlog drops whole sweeps. | Shared, and [fixed](bugs/r3-new-a-frozen-host-drops-sweeps.md). |
| An overdue late record reads as open at one querier and closed at another. | Seen once there too, and not traced. |
| Four of twelve earlier matches are hidden in a fleet of 80, and the answer is `verified`. | The same test of chance applies. The interval holds them. |
| Collectors that fail use up a hurried question's tries on the path with no relay. | The same rule applies. Not reproduced. |
