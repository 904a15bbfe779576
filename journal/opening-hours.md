# A notice lapses when its store should be open

**Problem.** A relay that flooded uplinks from before opening time kept up to 88% of a fleet switched off for four days, and answers were `verified`. We had held that no fix was possible, since a closed store sends nothing either. That overlooked the clock.

| Option | Why not |
|---|---|
| A lease of 16 hours | Every weekend is suspect. |
| Hours only from the list of stores | Nothing is protected by default, and lists go stale. It remains as a way to be protected from the first day. |
| Learn from the last few days | The first Sunday is suspect. |
| Learn each host's hours | 200 times the record, and one host's habits are far less regular than a store's. |
| **Learn each store's week** | Chosen. One byte a store for each quarter of an hour, in UTC, for four weeks. |

A store is *overdue* if it was open, throughout the last 90 minutes, on this day of every week on record, or of three in four, and has not been seen open since it usually opens. While over 60% of its hosts are still off, their notices do not count.

- **90 minutes** is an hour for a change of the clocks, and half an hour for late staff. It is also how long the attack still works each morning.
- **Three weeks of four,** and not two of three: a store that opens on alternate Saturdays has two of three on each Saturday that it is closed.
- **A store that has opened may close early.** Its notices are then fresh, and no relay can forge those.
- **An overdue store is still recorded as closed.** Otherwise every store that shortens its hours stays unheard for ever, and enough of them make the fleet suspect. So a flood is flagged for two weeks, and then learned.
- **A holiday is recorded as unknown,** so Christmas and New Year do not disarm their weekday.

## Figures

`crates/presence/tests/opening.rs` plays 2,000 stores of 200 hosts in five time zones, for 13 weeks with the spring and autumn changes of each. Staff are up to 20 minutes early or late, half of the stores close on Sundays, and each is shut unannounced on one day in 200. It uses the queriers' rule and the answers' tolerance, and no sweeps.

| Fleet | Quarters of an hour that are suspect |
|---|---|
| Honest | 0 of 8,736. At worst, lapsed notices were 0.9% of the running hosts, where 2% are tolerated. |
| A fifth of 500 stores kept closed | All from 09:00 to 16:00 UTC, with one, three or five weeks on record. |
| A holiday that nobody set | Suspect. It sends the same as the attack. |

**Left open.** A fleet's first week, unless its list gives hours. Stores in which over 40% of the hosts are off by day.

## A day at full size

`tallyproof-lab up --agents 400000 --churn 1` ran the uniform fleet alone on 32 cores, in release builds, twice for each of `23f36eb5` (seeds 2238520749 and 1338660763) and `ceee929b` (2569042585 and 1768771347).
`tallyproof ask` put a distinct question every second, which matched no host and every handheld in turn. `fault switch-off` closed random whole stores with 30% of the hosts, and `fault heal` opened them.
Closing and opening last until those commands return.

| | Verified and saved, before | Now | Medians, before | Now | Slowest, before | Now |
|---|--:|--:|--:|--:|--:|--:|
| Day | 30 of 30 | 30 of 30 | 2.16, 2.11 s | 2.20, 2.25 s | 2.75 s | 2.42 s |
| Closing | **7 of 87** | **8 of 87** | 2.09, 2.12 s | **3.95, 3.95 s** | 3.76 s | 4.01 s |
| Night | 30 of 30 | 30 of 30 | 2.04, 0.88 s | 2.08, 2.15 s | 2.15 s | 2.37 s |
| Opening | 76 of 76 | 83 of 83 | 2.29, 2.30 s | 2.39, 2.36 s | 2.45 s | 2.61 s |
| Just after | 50 of 50 | 50 of 50 | 2.19, 2.18 s | 2.26, 2.30 s | 2.25 s | 2.39 s |

The other answers at closing were `suspect`, for 40 s, with up to 118,452 hosts unheard. The lab silences all 120,000 at once, and their notices take that long to follow.
No count was above the inventory's, and none was below it by more than its interval and the hosts that were switched off. Evidence was not checked.

These fleets were minutes old and had no opening hours, so no notice could lapse. Dormant hosts and monitors were not part of these runs.

## Notices that lapse at full size

`scripts/cure-and-opening target/release opening --agents 400000` lists the stores' hours, closes three stores in ten, and moves the queriers' clocks on. A twentieth of the hosts are away.
It ran three times in a release build, alone on 32 cores, with seeds 1852365206, 1157367341 and 2706369174, the last with `--churn 1`.

| When | Answers | Switched off | Unheard or away |
|---|---|--:|--:|
| Night | 30 `verified` | 111,848 to 121,662 | 20,012 to 22,096 |
| 74 minutes after opening time | 30 `verified` | The same | 20,012 to 22,087 |
| Two hours after | 30 `suspect` | 0 | 133,921 to 141,696 |
| All but one store in 200 have opened | 30 `verified` | 0 | 22,179 to 24,529 |

The first answer with no notice in force came 4.3 to 6.4 s after the clocks moved. Learned hours were not part of these runs.
In the last two rows, and throughout the run with churn, answers warned that the path with no relay was down. Probably some hosts had stopped before their first knock arrived, but that was not traced.
