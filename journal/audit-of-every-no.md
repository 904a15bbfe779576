# The audit of the path with no relay, runs and dormant hosts

Someone in the project who had written none of the audited code repeated [the audit](../audit/README.md) on the changes since `23f36eb5`. They then wrote two of the fixes below, which nobody else has audited.
In no run was anything confirmed lost, no host said no wrongly, and no `verified` interval missed. The last run kept 77 of its 79 rows. One of the other two was the checker's fault.

## The runs

Five queriers, 24 relays and about 240 agents were each a process of the release programs. Links, LANs and the path with no relay each lost 20.0% of datagrams.
The machine's 32 cores were busy with builds and tests, at a lower priority but for seed 5. Each full run had one stall of the recorder. No seed was run twice.

| Seed | Commit | Scenes | Questions | Broken rows | D1: due answers missed |
|---|---|--:|--:|---|--:|
| 5, with 90 agents on four shared cores | `3109e218` | 3 | 415 | A5, A6, and D1, D25 and D60 while it was starved | 19 of 224 |
| 111703062 | `c12122c1` | 70 | 4,063 | A5, A8, D67, and by the older disks B3, D1, D16, D28, D32, D35, D44, D54, D61, D63 and A3 | 975 of 1,592 |
| 655648826, stopped after four minutes for a newer build | `e6c6ef19`, with `2fc6dd7b` and `0f27d77c` | about 20 | | D1, D23, and R1 by the recorder's fault | 2 of 415 |
| 692618745 | `4141f960`, with `0f27d77c` | 70 | 4,190 | B2, and B11 by the checker's fault | 0 of 1,647 |

    sudo scripts/audit --seed 692618745

Two more were started and gave nothing: 726306844 never finished enrolling, and 599697275 was stopped within a minute, since it had the wrong build. No run has the commits after `4141f960`, which change the path with no relay again.

## What broke them

| Rows | Seeds | What happened | Since then |
|---|---|---|---|
| A5 | 5, 111703062 | A restarted querier knew no host's address until its next knock, which comes every 25 s and may be lost. Relays hid a match from one until 43 s after its start, and answers were `verified` with no warning. | Fixed in `188ec688`, which saves the addresses: 195 of 195. One on an empty disk must still wait, and then warns. |
| A6 | 5 | With the port blocked, 23 of 59 answers did not say so. A host that had never knocked was not asked, and so nothing checked the path. | Fixed in the same commit: 64 of 64. |
| D67 | 111703062 | Queriers took the dormant hosts of a saved answer for heard. So one that came back on its own disk was "131 s behind", and stayed unheard. | Fixed in `0f27d77c`. |
| D1, D67 and ten more | 111703062 | 28 agents crashed and came back on old or empty disks. Each is unheard until an admin dismisses that, so for 13 minutes most answers were `suspect`, and no monitor recovered. | That is [the design](runs.md), and it narrows D67. The scene now dismisses them, and A18 checks that none says no first. |
| B2 | 692618745 | 7 s after a restore, a host that had enrolled since the backup failed one question that it does not match. It was inside the interval, and said no 0.1 s later. Probably the restored ledger lacked its leave. | For five minutes after a restore, a run that says no is believed until its host gives notice. It would have got leave by asking. The check stays as it is, and the audit has not been repeated. |
| D1, D23 | 655648826 | With two hosts hidden, sweeps took up to 1.7 s. The leader was killed, the lead moved again 1.8 s later, and three due questions got 503. The recorder stalled twice for 0.35 s, 2 s after that. | Open, and not traced. |
| A8 | 111703062 | An `incomplete` answer after a restore had [243, 244], and the checker counted 245, of which one was revoked. | The checker was wrong. But that interval ends at the hosts that the querier knows of, so two that enrolled since the backup would have been beyond it. |
| B11 | 692618745 | A question about one hidden store was `verified`. The path with no relay had brought all its eight hosts, and the count was true. | The checker was wrong. It now accepts just that case, and the same record keeps 57 of 57. |

## What the audit itself needed

- **The network already lost and cut the new path,** since it goes by addresses. It was the model of who could be heard that lacked it. A host is now *hidden* if no relay leads to it, and *silent* only if that path is cut too.
- **D1 would have grown weaker.** It would have excused an answer that was `suspect` because honest relays left hosts to the other path. Those now count as owed.
- **Each agent has its own process namespace.** Agents read the sockets of every network namespace that has a process, so each read all the machines'. With 120 of them that was 1.6 s of an agent's 1.9 s of CPU in its first minute. A host with hundreds of containers pays the same.
- **A wrong guess:** that an agent could knock again when it sees a sweep of a new querier. A hidden host sees no sweeps.
