# A monitor keeps its matches in the ledger

A host that has matched counts against recovery until it says no or is revoked, and that set is saved in the same change as each check. A firing monitor calls again when the count is twice the least that it has been since the last call.

## The problem

Earlier matches were in the leader's memory. Others learned them only from saved answers, and a monitor saves only the answers that cause an event. That memory also holds just 1,024 questions, for a day.

With the shipped programs: three queriers, three relays, ten agents, and a check every second with a threshold of 0.

| Step | Before | After |
|---|---|---|
| Two hosts are infected | `firing` | `firing` |
| A third is, the first two are cured, and the third is unplugged | count 0, at most 1 | count 0, at most 1 |
| The leader is killed | at most 0, and **`recovered`** | at most 1, still firing |
| All three queriers are killed and started | | at most 1, and `monitor show` names the host |
| That host returns, cured | | `recovered` |
| 1, 2, 3, 4 and then 8 are infected | `firing` | `firing`, and `spread` at 2, 4 and 8 |
| A new hourly monitor has a misspelt fact | `verified` after its first check | `stopped` |

## Options

Only the rows in bold were built.

| Where the matches are | |
|---|---|
| In every check's saved answer | It is [1.7 GB a day](monitors.md#what-is-kept) for 20 monitors, and retention would still delete them. |
| In the protocol's memory of earlier matches, made durable | That is a bounded sample, for judging relays, and other questions push a monitor's out. |
| **In one row for each monitor** | It is written only when the set changes. A host that comes and goes stays in it, so churn and night write nothing. |

Editing the question of a firing monitor keeps the set. Otherwise adding a space would end the alert. Hosts that are heard leave it at the next check anyway.

| Calling again at twice... | |
|---|---|
| the count at the last call | An outbreak of 900 that is cured but for one host would then mask the next, up to 1,800. |
| the lowest count since | Every morning would call, as tills are switched on. |
| **the lowest upper bound since, from two verified checks in a row** | It is the test for recovery, so hosts that are off or hidden do not lower it. The bound is now the count plus the unconfirmed matches, since [recovery has another test](monitor-clearing.md). |

`monitor.spread` is a type of its own, so a receiver that opens a ticket for each `monitor.firing` still opens one for an outbreak.
