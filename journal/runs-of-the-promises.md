# Runs of the promises, before 0.3.0

These are the checks of [the promises](../docs/promises.md) on earlier code, newest first.

[The audit of takeover](audit-of-takeover.md) lost nothing that was confirmed, and found no false no. One `incomplete` answer's interval lacked a host just after a restore, and some late records lacked frozen hosts. On a starved machine, 19 of 2,013 due answers were missed.

[An earlier one](audit-after-the-fixes.md) ran about 240 agents, each as its own process, in 28 full runs. Nothing confirmed was lost. **In one, a saved answer was a `verified` 0 although a matching clone had started 3 s before.**
Promise 6 was broken in 12 of the first 16, at first for up to 4% of the due answers. The last twelve kept it for all 15,274, but it still fails when [one leader after another freezes](bugs/new-a-frozen-leaders-answer-is-thrown-away.md).

Three of the five promises are known to fail against an attacker. The hosts that are left out are listed, the interval holds them, and no false witness is counted.

- **2:** replays can still [leave a store unheard](../docs/threat-model.md#denial-of-service), for a while after every querier's disk has been rolled back.
- **3:** [some forgers are not named](../docs/threat-model.md#blame).
- **4:** a relay that [floods uplinks from before opening time](../docs/threat-model.md#hiding) keeps their hosts switched off for the first 90 minutes of the day, and the answer is `verified`, as it is at night.

These runs are of `9178039`, or lack only its last fix. Nobody outside the project has audited it, and the audit has not been run at 400,000 agents.

| Check | Result |
|---|---|
| The audit, three runs | None broke a promise. Two repeated seeds that had broken one, and the third was fresh. |
| 400,000 agents, 120 a minute, after a start and after two stalls | 240 of 240 were `verified`, in one run on 32 cores. |
| 400,000 agents, 1,000 a minute, with loss in bursts, and the leader and a tenth of the relays killed | In one run 226 to 352 a minute were `verified`, and the rest refused. **From 10 s after the load fell to 200 a minute, 5 of 97 were still refused.** That is worse than the run below. Runs vary widely, and it is not known whether the later fixes are the cause. |

These are of `8b89a3d` or just before it, and have not been repeated. The fixes since then change some of the protocol's waits.

| Check | Result |
|---|---|
| The audit, five runs | Two broke no promise. The others had that clone, [a late monitor](bugs/new-monitor-is-slow-to-say-suspect.md) twice, and [a host that was slow to return](bugs/new-a-host-is-slow-to-return-after-a-rotation.md). |
| `check`, 400 agents and 120 faults, seven seeds | Every promise was kept. |
| `simulate`, 10,000 fresh seeds | [Five broke promise 6, or left out a host in reach](bugs/new-five-seeds-that-left-a-host-or-a-witness-out.md). They now pass. |
| `attack grid`, 3,000 simulated agents, 416 answers on each profile | Each was `suspect` or within 15%, and no `verified` interval missed. |
| `attack honest-hour`, 3,000 simulated agents, uneven | 10,997 of the 11,000 that were due were `verified`, and no relay was named. |
| `bench`, 400,000 agents, 50 a minute | [240 of 240 were `verified`](cost-of-the-fixes.md), and none was wrong. |
| 400,000 agents, 120 a minute, after a start and after two stalls | 960 of 960 were `verified`, in two runs on 32 cores and two on 24. |
| 400,000 agents, 1,000 a minute, with loss in bursts, and the leader and a tenth of the relays killed | In one run over 550 a minute were `verified`, and the rest refused. From 10 s after the load fell to 200 a minute, all 102 were `verified`. |
| 400,000 agents, beside a loop of the costliest questions about `host` | All 24 other questions were `verified`, within 1.6 s. |
| All 13 fuzz targets, 10 minutes each | No failure. |

The half hour at 600 questions a minute, and `attack` at 400,000 agents, have not been run on either. [An earlier audit](audit.md#after-flows-replaced-the-protocol) has figures for 20,000 agents at commit `b77eb9f`.
