# The audit after the fixes

Someone in the project who wrote none of the audited code repeated the audit of the 85 promises that were listed at `5bb9bfa`, and added the faults behind the known bugs. It is now [in the project](../audit/README.md).
In no run was anything confirmed lost. In one of the last twelve, a saved answer missed a clone that had started 3 s before (D19), and that is only partly fixed. No other `verified` interval was found to miss.
In 12 of the first 16 full runs, some questions that were due an answer were refused, unsaved or `suspect` (D1). The last twelve kept that for all 15,274, but five of them had a late monitor, a host that was slow to return or a relay that was wrongly named. The last three broke no row.

## The runs

Five queriers, the relays and about 240 agents in 20 stores were each a process of the release programs. Links and LANs lost 20% of datagrams.
The first checker has 67 rows, and its runs take 11 minutes. The project's has 74, and its runs take 15. Only seeds 8803, 9002 and 9003 were run twice, before and after a fix.

| Seed | Commit | Checker | Relays | Scenes | Questions | Broken rows | D1: due answers missed |
|---|---|---|--:|--:|--:|---|--:|
| 7101 | `12f2a59` | first | 24 | 55 | 2,851 | D1 | 4 of 1,033 |
| 7102 | `33f4233` | first | 110 | 56 | 2,941 | none | 0 |
| 7103 | `bd2684d` | first | 24 | 56 | 2,884 | D1 | 5 of 1,056 |
| 8101 | `894197a` | first, with the strict B7 | 24 | 54 | 3,025 | D1, D63 | 2 of 1,106 |
| 8103 | `894197a` | project's | 24 | 66 | 3,711 | D1, and D60 by the checker's fault | 4 of 1,311 |
| 8104 | `0cd93da` | project's | 110 | 66 | 3,943 | D1 | 1 of 1,469 |
| 8301 | `6ef1fcf` | first | 24 | 50 | 2,892 | B2, D1, D22, D25, D63 | 22 of 1,085 |
| 8302 | `6ef1fcf` | project's | 24 | 66 | 4,019 | D1, D16, D23, D25, D28, D41, D63, D67 | 58 of 1,546 |
| 8303 | `6ef1fcf` | project's | 110 | 66 | 4,101 | B2, D1, D22, D25, D67 | 23 of 1,595 |
| 8401 | `9b888aa` | project's | 24 | 66 | 4,188 | none | 0 of 1,587 |
| 8402 | `9b888aa` | first | 24 | 54 | 2,890 | none | 0 of 1,109 |
| 8501 | `e3009bd` | project's | 24 | 66 | 4,355 | D1 | 3 of 1,603 |
| 8502 | `e3009bd` | first | 24 | 51 | 2,845 | D1 | 3 of 1,138 |
| 8601 | `e68d868` | project's | 24 | 66 | 3,915 | D1 | 2 of 1,473 |
| 8602 | `e68d868` | project's | 110 | 66 | 3,874 | none | 0 |
| 8603 | `e68d868` | first | 24 | 53 | 2,929 | D1 | 1 of 1,113 |
| 8701 | `b466dcc` | project's | 24 | 66 | 3,793 | none | 0 of 1,464 |
| 8801 | `24c7881` | project's | 24 | 66 | 3,765 | none | 0 of 1,354 |
| 8802 | `24c7881` | project's | 110 | 66 | 3,656 | D67 | 0 of 1,380 |
| 8803 | `24c7881` | first | 24 | 56 | 2,920 | D19, D63 | 0 of 1,018 |
| 8803 | `8b89a3d` | first | 24 | 57 | 2,962 | D63 | 0 of 1,038 |
| 8901 | `8b89a3d` | first | 24 | 55 | 2,884 | none | 0 of 1,111 |
| 9001 | `c3508f0` | project's | 24 | 66 | 3,784 | none | 0 |
| 9002 | `c3508f0` | first | 24 | 53 | 2,882 | D67 | 0 |
| 9003 | `c3508f0` | project's | 110 | 66 | 3,614 | D30 | 0 |
| 9003 | `bd67582` | project's | 110 | 66 | 3,629 | none | 0 of 1,338 |
| 9002 | `bd67582` | first | 24 | 53 | 2,896 | none | 0 of 1,147 |
| 9004 | `9178039` | project's | 24 | 66 | 3,982 | none | 0 of 1,483 |

Builds and tests shared the cores in most runs, at a lower priority, and 8301 to 8303 ran side by side on six cores each, as did 8501 and 8502. Up to 8502, the recorder never stalled for over 0.7 s. Seeds 8502, 9001 and the second 8803 gave D34 nothing to judge, nor 8801 and 9004 A4, and 8502 and 9002 had no time for one scene of replays.

## What broke them

| Rows | Seeds | What happened | Since then |
|---|---|---|---|
| D19 | 8803 | [A clone waited at queriers that were cut off](bugs/new-clone-waits-at-a-cut-off-querier.md), so a saved answer was a `verified` 0. A querier that was cut off also gave unsaved ones, with a warning, which the checker does not judge. | Partly fixed. The unsaved ones are gone. |
| D63 | 8803, both times | [A monitor rested](bugs/new-monitor-is-slow-to-say-suspect.md) while the fleet was silent. | Partly fixed. |
| D67 | 8802, 9002 | [A host took 7 to 15 s to return](bugs/new-a-host-is-slow-to-return-after-a-rotation.md) after it had missed a rotation. | Partly fixed. |
| D30 | 9003 | [An honest relay was named](bugs/new-relay-named-for-a-store-that-does-not-know-it.md) for a store that it had just been given. | Partly fixed. |
| D1 | 8601 | [A leader froze with the answer in hand](bugs/new-a-frozen-leaders-answer-is-thrown-away.md). | Partly fixed. Repeating that scene cost 3 to 7% of its due answers. |
| D1 | 8603 | [A relay that had crashed forgot new hosts](bugs/new-a-crashed-relay-forgets-new-hosts.md). | Fixed. |
| D1 | 8501 | Fifteen crashed agents came back during a trial, which therefore heard more than the leader had. By the timing, three questions ran out of time while the leader swept again to compare. They got 503 after 3.8 s, though that leader kept the lead and `suspect` would have been right. | Partly fixed, under [bug 74](bugs/74-a-leader-that-hears-less.md). |
| D1 | 8502 | A leader that was left with one top relay took 2.7 s to give way, of which 1.2 s went on a sweep of its own after the trial. Ten questions were asked again at once, on cores that were over 90% busy. Three had about 1.5 s left, and were saved as `suspect`. | Open, under bug 74. Why the leader needed that sweep is not known. In ten more plays (seed 8511) it gave way within 0.9 s, and 248 of 248 were kept. |
| D1 | 7101, 7103, 8103 | A leader that was left with one top relay saved `suspect` answers before it gave way. | [Bug 74](bugs/74-a-leader-that-hears-less.md). Such answers now wait for a trial. |
| D1 | 8301, and short runs | A question got 503 after about 3 s, as the lead was handed over. Once there was no fault, but only hosts switching off. | Both causes are mended under bug 74. |
| D1, D25 | 8301, and a short run | Questions got 429 with over 3 s left, at five a second, mostly just after a change of leader. It began with the limit on work in flight. | Not seen from 8401 on. |
| D1 | 8104, 8302, 8303 | [A deposed leader kept a question](bugs/new-a-deposed-leader-keeps-a-question.md), which was then not saved. | Not seen in four plays of its scene at `fd3e600`. |
| D1 | 8101 | Witnesses were given up on with over a second left, while a second fleet shared the cores. | Not traced. |
| D1, D16, D23, D25, D28, D67 | 8302, 8303 | Two spells, of up to 15 s, hit both fleets in the same second. Each began as other network namespaces were deleted. [Agents were waiting for a lock in the kernel.](bugs/new-a-busy-kernel-deafens-an-agent.md) | With nothing deleted, the same scenes and programs kept 313 of 314. See its file. |
| B2, D22 | 8301, 8303 | [A querier that lagged refused a new host](bugs/new-lagging-querier-refuses-a-new-host.md), which then failed questions for a second or two. It never said no wrongly. | See its file. |
| D63 | 8101 | The lead moved every 3 s in a dark fleet, so no monitor's check ended. | A dark fleet keeps its leader. |
| D63 | 8301, 8302 | [Monitors took 10 s to say `suspect`](bugs/new-monitor-is-slow-to-say-suspect.md), where 7 s are allowed. | See its file. |
| D41 | 8302 | A request that began 0.07 s before SIGTERM got no reply. The record does not show whether it had been sent in full. | [SIGTERM closed connections that were on their way.](bugs/new-stopping-querier-drops-requests.md) |
| B2 | A short run | [An answer was dated after its reply](bugs/new-an-answer-dated-after-its-reply.md). | See its file. |

A six-minute run at `0e75390` (seed 8307) played the scenes behind B2, D22, D63 and the deposed leader, and broke no row. It left out the scenes that had given 503.

## The new scenes, on `5bb9bfa`

| Scene | Catches bug | Rows that break |
|---|--:|---|
| The leader is replaced, and its old machine runs on | 2 | A2, B8 |
| The leader's clock is wrong while answers expire | 3 | D43, R3, B9, D37 |
| A backup is restored, and a lost disk turns up | 4 | A2, R2, D47, D9 |
| Groups have hostile values | 7 | A4, D65, D7, D10 |
| An analyst asks costly questions | 18 | A3, D1, D67 |
| The leader's disk fills while an admin is revoked | 20 | D46 |
| Agents crash after the leader's clock was ahead | 41 | R1, D67, D1 |
| Every disk fills, and four are freed | 49, in one play of six | D40 |
| The followers' disk fills | 66 | D65 |

Bugs 3 and 66 were missed at first. The first answers of every run are now dated two days back, and the followers' files are rotated while their disk is full.
The other new scenes have caught no old bug: the clocks of the leader, hosts and relays jump, a disk is emptied under a running querier, and three disks fill while the other two are lost.

## How the checker differs from the first

The commit that adds `audit/` has the first checker, laid out anew, with one change: B7 counts questions about one store too. Later commits show the rest.

- **Stricter:** D42 to D44 are checked, D40 covers full disks, and D66 a lost cursor. A1 to A4 are new, and A1 lets no `verified` interval miss.
- **Looser, in one place:** D60 lets a monitor fire on its count plus the silent hosts that truly matched when last heard. [Bug 34's fix](bugs/34-matches-go-silent-in-turn.md) does that, as D61 promises.
- **Only in the new scenes:** a date may be off by exactly what a querier's clock was. A querier with a full or emptied disk counts as at fault. A host may fail a costly question. A restore may lose the answers, events and changes that were confirmed after its backup began.

On the history of seed 8101 the two gave the same figures in all 67 rows, before D60 was changed.
Somebody else then compared the two, confirmed the change to D60, and tightened two places that were looser. A restore hid what earlier scenes had cost any one querier, so all five are now read back before it, which the runs before 8401 did not do. And B7's narrow questions could make up for misses among the others.

All 52 lies that the self-test then told were caught in seed 8104. It used to miss up to three, which it had told inside a replay or beside a clone.

## Why it is not in CI

It needs root and about six idle cores, and its limits are on real time. Even a short run breaks D1 now and then, and so does another test that deletes namespaces meanwhile.
[Its guide](../audit/README.md#what-it-cannot-show) says what it cannot show. Fourteen promises are not checked, among them the full size.
