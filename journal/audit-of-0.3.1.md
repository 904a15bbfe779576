# The audit of 0.3.1

A model that wrote none of the code ran [the audit](../audit/README.md) once, on a release build of `80727ef4`. Nothing that was confirmed was lost. No host gave a wrong yes or no, and no interval missed. Fourteen rows broke.

| Seed | Scenes | Questions | Rows kept | Broken | Untested |
|---|---|--:|--:|---|---|
| 158859313 | All, with 240 hosts, in 43 minutes | 13,995 | 94 | B2, B7, B11, D1, D12, D22, D25, D35, D44, D60, A5, A21, A23, A43 | A37, A48 |

It had six cores of an AMD EPYC, whose other 26 were building and testing. They were full for about 300 s of the first nine minutes, and seldom later. A37 needs `--sites`, and A48 `--only`. A first start, on seed 33599115, was ended after a minute and never checked, so that the recorder could [note each connection](replaced-tests.md#the-audit-from-57f6bfec-to-80727ef4).

## What broke them

| Rows | Failures | What happened | State |
|---|---|---|---|
| B2, D22, D44, D12 | 863 of 10,063, 537, 39 and 5 | A host was copied 13 minutes after a restore, and failed what it did not match for the rest of the run. Every example that was read is that host. | [Fixed](bugs/r4-copy-after-a-restore-is-doubted-for-good.md) |
| A5 | 8 of 189 | After a restore, a crash of all queriers and a firewall, the sweeper had no address for a hidden host. Large counts were `verified` without it, and said that the path was down. | [Partly fixed](bugs/r4-hidden-while-addresses-are-relearned.md) |
| D1, D35 | 57 of 6,207, and 7 of 106 | In the same 75 s, small counts that lacked a dead or hidden host were `incomplete`. | Open. It is the cost of [an earlier fix](bugs/r3-k09-hosts-with-no-direct-path-yet.md), and answers now name the cause |
| B7 | 19 of 214 | Each is a narrow question in the first 2 s of the hiding, and most are lookups. | Open in this build |
| B11 | 5 of 117 | While relays hid an eighth of the fleet, a question about one hidden store heard all of it with no relay, and was `verified`. | Open in this build |
| A23 | 10 of 525 | Streams were silent until a majority had confirmed the token. | [Fixed](bugs/r4-progress-is-silent-in-an-election.md) |
| A21 | 125 of 2,901 | Late records were incomplete as every top relay died (40), as the sweeper handed over (52), and probably as a cut ended during a volley (27). Six more, in a rotation of keys and while relays hid a fifth, were not traced. All blamed the querier. | [Partly fixed](bugs/r4-late-record-is-incomplete-with-no-querier-at-fault.md) |
| A43, D1, D25 | 22 of 162, 11 and 9 | While a site's links came and went, questions got 429 or 503. The cores were full, and the median receipt took up to 1.7 s, where 0.1 to 0.2 s is usual. The two queriers that were cut off also swept for themselves. | Open. Probably starved cores |
| D1 | 1 | The sweeper and the leader were killed together, 2.5 s into a question. The next sweeper had no copy of it, and begins no sweep with 0.85 s left. | Open, and [known](bugs/new-a-frozen-leaders-answer-is-thrown-away.md) |
| D60 | 1 of 443 | A monitor sent `changed` for three hosts that its answer had not matched, 2 s after that answer and just after a cut ended. [The manual](../docs/monitors.md#late-hosts) says that late matches cause events, and the row knows only the answer. | Probably the checker's fault. The recorder did not read that late record, so the row is left as it is |

A42, A47, D9, D18, D23 and D40 had broken in an earlier run on starved cores, and were kept in this one.

## Scenes that were played again

A second run, on seed 207090452, had the first three fixes above and the late records' reasons. It played 20 acts with `--only` in nine minutes, among them the restore, crash, firewall and copy in their first order. Its cores were 96% busy. Of 83 rows that it tested, 78 were kept.

| Rows | Result |
|---|---|
| B2, D12, D22 | Kept, in 2,135 answers. A host was frozen and copied after the restore, and the run went on for over five minutes. |
| A5, A23, A43 | Kept, in 107, 99 and 132 trials. A5 breaks only if a knock is lost, so one run shows little. |
| A6 | **A new bug,** in 46 of 508: [a neighbour's spare tunnel vouched for a blocked host](bugs/r4-neighbours-spare-vouched-for-a-blocked-host.md). The full run plays too short a firewall for spares to open. |
| D4, A6 | The checker blamed 9 and 4 right answers, and [was mended](replaced-tests.md#the-audit-from-57f6bfec-to-80727ef4). |
| D1, B7 | 18 of 1,104, and 9 of 124, for the causes above. |
| A21 | 269 of 1,412. In 145 the record names a slow store, while relays hid an eighth or a fifth. In 124 it names a lost route, and **only 35 of those came as the top relays died.** The others were not traced, and no relay had a fault. Pongs that are late on full cores would explain them. |

## The self-test

On the second run's history it caught 65 lies, and had no place for 32. It missed the lie for D5, a row that had no trial there, and caught that one on the full run's history. On the full history only the lies about hiding, tunnels, D5 and D6 were told, and none was missed.
