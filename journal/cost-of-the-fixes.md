# What the fixes cost

At 400,000 agents the fixes of [the 81 bugs](bugs/README.md) made the median answer about 0.05 s slower on the uniform fleet and 0.65 s on the uneven one, for about a tenth more CPU. They also made `interval` much wider, and [the changelog](../CHANGELOG.md) lists what changed in formats.

    tallyproof-lab bench --profile PROFILE --rate 50 --questions 40 --seed 1

Each row is three runs on a 32-core machine that ran nothing else, with the two commits taking turns. All 480 answers were verified and saved, none was wrong or lacked a store in reach, and no relay was named.

| Profile | Commit | Median wait | Slowest | CPU-seconds a question | Running hosts unheard, of 15 million |
|---|---|--:|--:|--:|--:|
| Uniform | `5bb9bfa` | 0.84 to 0.88 s | 1.19 to 1.22 s | 9.2 to 9.8 | 0 |
| Uniform | `24c7881` | 0.90 to 0.94 s | 2.17 to 2.26 s | 10.2 to 10.7 | 0 |
| Uneven | `5bb9bfa` | 2.09 to 2.11 s | 2.77 to 2.80 s | 15.1 to 15.2 | 54 to 67 |
| Uneven | `24c7881` | 2.70 to 2.78 s | 3.11 to 3.24 s | 16.1 to 17.8 | 134 to 201 |

The likely cause of the longer waits is that [bug 10](bugs/10-late-host-never-counted.md) waits for a missing host while a fleet has slow ones, and longest for a small count.
The rise in unheard hosts is mostly on satellite links, and was not traced. It may be chance: an earlier comparison gave 75 to 177 for `5bb9bfa`, and 76 to 133 for `8c76435`.

In `attack grid` at 3,000 agents, the interval's median width was 17 on the uniform fleet and 148 on the uneven one. The figure that assumes chance gave 4 and 22.
