# What the fixes cost

At 400,000 agents the fixes of [the 81 bugs](bugs/README.md) made the median answer about half a second slower, for the same CPU. They also made `interval` much wider, and [the changelog](../CHANGELOG.md) lists what changed in formats.

    tallyproof-lab bench --profile PROFILE --rate 50 --questions 40 --seed 1

Each row is three runs on a 32-core machine that ran nothing else, with the two commits taking turns. All 480 answers were verified and saved, none was wrong, and no relay was named.

| Profile | Commit | Median wait | Slowest | CPU-seconds a question |
|---|---|--:|--:|--:|
| Uniform | `5bb9bfa` | 0.84 to 0.90 s | 1.20 to 1.41 s | 9.4 to 10.3 |
| Uniform | `bd2684d` | 1.32 to 1.33 s | 1.65 to 1.67 s | 9.4 to 9.5 |
| Uneven | `5bb9bfa` | 2.08 to 2.13 s | 2.85 to 2.98 s | 14.7 to 15.7 |
| Uneven | `bd2684d` | 2.42 to 2.62 s | 3.01 to 4.04 s | 15.1 |

The likely cause is the half second that [bug 10](bugs/10-late-host-never-counted.md) then added to the wait for a missing host. That now applies only while a fleet has slow hosts, or in a leader's first ten sweeps, and has not been measured again.

In `attack grid` at 3,000 agents, the interval's median width was 17 on the uniform fleet and 148 on the uneven one. The figure that assumes chance gave 4 and 22.
