# A census keeps the receipts, and a group value rides in the seal

A census saves the sets of hosts that the receipts of an ordinary sweep have already given the querier. A group value is encrypted into the seal that each witness signs, so groups
are estimated from the same 512 witnesses as the count.

**Replaced** in part. [Every answer now saves those sets](exact-count.md), so there is no separate census. And [groups are now exact](exact-groups.md).

## The problem

Past 512 matches an answer named only a sample, and listing 1,978 hosts took over 30 askings. The console showed a region's share of that sample as if it were a count.

## The options

Only the rows in bold were built. The others were reasoned about, and their figures are arithmetic.

| For a census | |
|---|---|
| Ask again and again, with narrower questions | The parts are of different moments, and each costs a sweep. |
| Every match signs | Anyone could check every name. But 390,000 signatures are 25 MB of evidence and 650 times the usual signing, and relays would learn every match. |
| **Keep the receipts' sets** | No more traffic, and relays cannot tell it from another question. Names beyond the 512 rest on the querier's word, and the answer says so. |

| For groups | |
|---|---|
| A question for each value | The analyst must know the values first. |
| A value in every receipt | Exact at any size. But 64 bytes from each host cannot be folded, where a whole store's receipts now take about a hundred. |
| **A value in the seal** | 72 more bytes for each of 600 witnesses, at one size whatever the value. The signatures that cover seals cover it too. Above 512 matches it is an estimate. |
| **The registry's own labels** | A census by `store` or `region` needs nothing from the hosts, and is exact. |

An answer shows the groups that look largest, and among 2,100 stores some look large by luck. So the lower ends share one allowance for error, in proportion to the groups' sizes
(`crates/sketch/src/groups/interval.rs`). That makes small groups' intervals wider than a textbook's.

## At Larkspur

One fleet of 400,000 agents at `f9c2a89`, with seed 16, churn and 20% loss, and one run of each. Other work kept the 32 cores full, at load averages of 170 to 620. So **the waits are upper bounds,** and do not say what these features cost.

    tallyproof-lab bench --census-every-s 8 --duration-s 120

| Running matches | Right, host by host | Heard every running match | Median wait | Longest | Evidence |
|--:|--:|--:|--:|--:|--:|
| 0 | 5 of 5 | 5 | 1.05 s | 2.37 s | 39 kB |
| 2,977 | 5 of 5 | 5 | 0.87 s | 1.78 s | 171 kB |
| 386,947 | 5 of 5 | 5 | 1.03 s | 1.63 s | 190 kB |

Those are the 3,000 and 390,000 that match, less the hosts that churn had taken away. The 100 ordinary questions beside them were all verified, with a median of 0.97 s.
A set is stored as runs, so nearly all of the fleet takes little more room than a few thousand scattered hosts.

    tallyproof-lab bench --group-by patch,role,store,disk_free_pct,region --mix common --rate 100 --duration-s 120

**7,066 of 7,088 estimated groups had an interval that held the truth, or 99.7%,** against a target of 95%. All 207 counted groups were right. Of the 200 answers, 197 were verified and
3 ran out of time and said `incomplete`. The median wait was 2.07 s.

    tallyproof-lab bench --monitors 20 --census-every-s 60 --duration-s 170

All 60 checks of the monitors were made and verified, and all 3 censuses were right. So were all 141 ordinary questions, with a median of 0.75 s and a p99 of 1.91 s.

On a quiet machine, at `84d62bd` with `--questions 300`, the p99 was **0.91 s, against 0.84 s without them** in one run each, and the medians 0.60 and 0.58 s. All 120 checks were verified.
Six censuses, of 0, 2,982 and 387,183 matches, were right host by host, and the slowest took 0.72 s.

## The pages

`SCREENSHOTS=DIR scripts/test-console` saves 13 views of censuses, groups, indicators, monitors, keys and sign-on, each at 390 and 1,280 pixels. The test fails if a page is wider than its screen, but most flaws showed only
when we looked: a tab that was cut off, a failing webhook out of sight, a chart that kept its first width, and the word "By" split over two lines beside a long expression.

## The stragglers were not a random twentieth

Once [flows](flows.md) stopped waiting for the last twentieth of the witnesses, a group that lay all in one slow store could be missing from a `verified` answer. The last witnesses to come are those of the slowest stores, and the intervals took the sample for uniform.
A test of one draw failed after an unrelated change, and we nearly put that down to chance. But 800 draws missed 55 times, where 34 were due. A grouped question now waits for all its witnesses, and an interval allows that any sampled match without one is in the group.
