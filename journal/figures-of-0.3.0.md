# The figures of 0.3.0

All runs had 400,000 agents and a release build on a virtual machine with 32 AMD EPYC cores and no AVX-512 IFMA. Each was made once, and no checked answer was wrong. Waits are in seconds, and a miss counts as 5.

## Do three sites cause misses?

A drill of `91c0503f` missed 104 of 141 questions with no fault, while the machine waited 1,616 s for its host's cores in 12,527 CPU-seconds. We suspected the host, the sites, or the drill's own clients, and compared them on `c0830963`, on the uneven fleet at 600 a minute.

| Sites, seed | Asked by | Missed | Median, p99 | Cores taken by the host |
|---|---|--:|--:|--:|
| One, 367692127 | `bench` | 0 of 300 | 3.10, 3.86 | 0.0 |
| | `drill --faults 2 none` | 0 of 256 | 2.97, 3.94 | 0.0 |
| | `bench --failover` | 0 of 300 | 3.02, 3.70 | 0.0 |
| Three, 701499099 | `bench` | 15 of 300 | 3.41, 5 | 0.7 |
| | `drill --faults 2 none` | 9 of 265 | 3.43, 5 | 0.6 |
| | `bench --failover` | 0 of 300 | 3.19, 4.15 | 0.0 |

The drill and its clients take 0.8 of a core, and miss no more than `bench`. Sites add no CPU. Misses came only while the host took cores, which points at the host. But no run with one site was contended, so the sites may have a share.

## The other runs of `c0830963`

Their figures are in [Performance](../docs/performance.md). The uniform fleet's seed was 908260884, and the hostile one's 165862883. No honest relay was named.
Under overload, 11,628 refusals said "overloaded", 7,094 named the caller's limit, 263 a lost sweeper and 52 a busy querier. 65,379 datagrams overflowed.

## Runs of `91c0503f`

| Fleet, and questions a minute | Verified | Median | Worst reply, or p99 |
|---|--:|--:|--:|
| Uneven, 50 (seed 87361811, as for the next five) | 33 of 33 | 2.35 | 3.08 |
| Uneven, 600 | 300 of 300 | 3.06 | 4.08 |
| Uneven, 12, nearly all hosts matching | 6 of 6 | 2.59 | 2.89 |
| The same in 5 groups | 6 of 6 | 2.63 | 2.88 |
| In 300 | 6 of 6 | 2.86 | 3.64 |
| In 10,000 | 6 of 6 | 3.02 | 3.98 |
| Uniform, 600, `--burst-ms 200` (seed 1248921301) | 113 of 200 | 4.03 | 5 |

- **A stack** of 5,000 values on 380,153 hosts was exact, and took 136 s against a target of 30. Of 267 other questions meanwhile, 9 were refused, 2 `suspect` and 2 `incomplete`. Their median rose from 2.64 to 3.11.
- **3,000 monitors** beside 600 questions a minute on the uneven fleet gave no report: the run was ended after 330 s, with 104 of 1,300 questions answered.
- **A list of 10,000** reached 90% of the hosts in 13.4 s and 99% in 39.3 s, against 15. Those monitors were probably still running.
- **The contended drill** above missed from 1 of 139 (`kill-site`) to 135 of 141 (`cut-sweeper`), so it does not show what a fault costs. Nothing was saved twice. One reply took 5.09 s, in a rolling restart.

Seven ways to pace a stack were also tried, on a contended machine and with switches that were never landed. With no other questions, one took 27 s. Beside them, the fastest had 379,000 hosts in 55 s, and 26 of 111 questions missed.

## Not run at this size

The released commit; three runs in turn with `23f36eb5`, beyond [those of the rate](further-questions.md); the table of faults on a quiet machine; half an hour of load; monitors on the uniform fleet; a clean hand-out of lists; and `hunt return`.
