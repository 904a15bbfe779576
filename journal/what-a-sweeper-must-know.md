# What a sweeper must know

## The problem

The ledger's leader used to sweep. Its copy of the ledger was the newest, and its memory held whatever had yet to be saved. So a sync that showed it still led was proof enough that it knew every doubt.

Now [the sweeper is chosen apart from the leader](takeover.md). Its copy can be behind by any amount, and two queriers can both take themselves for the sweeper while both reach a majority. Each fact that it misses can turn into a false no.

## The rule

1. **The ledger is the only channel.** A fact is committed before anything that depends on it is acknowledged. Every sweep, at any querier, is held against a sync that began after its question was asked. The leader has no shortcut.
2. **What a sweep itself heard counts in its own answer,** and is committed beside that answer, by whichever querier swept.
3. **If the sync fails, nothing is verified or saved** ([no-majority.md](no-majority.md)). That holds for a querier that sweeps for itself too.
4. **What the sync brings can only widen the answer.** What cannot be corrected afterwards has the question asked again, or, with under a second left, refused.

The sync runs beside the sweep, so it costs an answer nothing unless the ledger has no leader. [`standing.rs`](../crates/asking/src/standing.rs) has the code.

## Every input, and how it comes

A *period* is the sweeper's epoch together with the ledger's term. A sweeper takes up its work afresh when either changes, as a new leader did. A querier that sweeps for itself does so for each question.

| Input | What the leader relied on | How any sweeper gets it |
|---|---|---|
| Copies and open runs | Its own copy | Committed before the report or notice is acknowledged. Read after the sync. |
| Agents that wait for leave | Its memory, and one row | The sweeper judges them, after a sync, and commits the row before it replies. Each write expects the row's revision. Every answer reads that row. |
| Agents that could not be judged | Each querier's memory | Nothing was acknowledged. Each querier remembers them, and tells every new sweeper, which waits 0.5 s for that after an outage. |
| Strays | Its memory, written behind | They count in the sweep that heard them, and are committed beside its answer. Others' are read after the sync. |
| Which run has leave | Its copy, read at once | A sweep goes by the runs that it knew at its start. If the sync shows that one had been replaced, that run's no counts as a failure. |
| Notices of being off | A list that was up to 250 ms old | The list is brought up to date after the sync. A silent host is excused only if it is on that list, or on the one at the sweep's end. |
| Hosts that are away | The row that it wrote | The sweeper reviews them, since that needs its sweeps, and each write expects the row's revision. A silent host is away only if the row says so after the sync. |
| Hosts that are back from away | A call from the querier that heard them | The same call, to the sweeper. The other queriers copy these hosts twice a second, and the next review commits them. |
| Outsiders, restore marks and locks | Its own copy | Read after the sync. |
| The registry's version | Its own timer | In a new period the newest is put in force, and an older sweep is made again. Otherwise hosts that the sweep's version lacks are outsiders. |
| Earlier matches | Its memory, as the only writer of its term | Every write expects and replaces one version row. After the sync, a version that is not the sweeper's own makes it read the table. Rows that others have handed in are read then too. |
| Settling after an outage | Its own clock, and a row for the next leader | The leader and the sweeper both write the row, and every answer reads it. A querier that has just started waits 0.5 s for it. |
| Leave that a restore lost | Read on taking the lead | Read in each new period. Lacking it only makes more hosts fail. |
| Indicators' definitions | Its own copy | The sweep names them, so it cannot be corrected. If the sync brings newer ones, a question that reads any is asked again. |
| Lists | Its own copy | The question names their versions. A sweeper that lacks one syncs first. If it still does, the answer is not `verified`. |
| A sweep that is resumed | None was | It is held against the successor's own sync. It keeps its registry, so later hosts are outsiders. Its claim covers the indicators' revision, and whether its lists were at hand, so a successor that differs asks afresh. |
| Late records | Its memory, and drafts in the ledger | The querier that swept keeps listening, and syncs before it believes a late no. |
| A monitor's `ok` | Its sweeps, their late verdicts, and its doubts | The sweeper checks the monitors, by the same path as any question. Each check expects the monitor's revision. |

## Choices

Only the chosen options were built, so the others have no measurements.

| Question | Chosen | Others, and why not |
|---|---|---|
| When to sync | Beside the sweep | Before it: nothing would need correcting, but every question would pay a round trip between sites, and no sweep could start during an election. |
| Who leads the ledger | Whichever querier it elects | Moving the lead to the sweeper: the path for a follower would still be needed after each takeover, and would be seldom tested. |
| Who checks monitors and reviews silent hosts | The sweeper | The leader: late verdicts, spells of trouble and the last sweep would each need a second channel, which could lose them. The leader still delivers webhooks, which need only the ledger. |
| How a second writer of earlier matches is noticed | A version row | Reading the table for each question costs in proportion to the day's questions. Trusting the epoch lets two sweepers overwrite each other's matches. |

## What it costs

Beside the sync, a question makes a few reads of single rows. The other steps are skipped unless their table has changed, and questions share them. One step always runs, on the thread that writes the evidence: the sweep's excused hosts are checked against the lists, in time proportional to those lists.

## What the tests notice

`following_sweeper.rs` runs a sweeper that does not lead. Its `lagging_successor.rs` freezes the successor while the ledger changes, and then has it resume a sweep. Guards were switched off in the real program, to see which tests fail.

| Switched off | The test that fails |
|---|---|
| The sync beside the sweep | Only the one with no majority. On loopback a copy catches up before any answer. |
| Doubts about copies | A copy has called the leader |
| Reading notices after the sync, and checking excused hosts against them | A host has told the leader that it is back |
| Reading earlier matches from the ledger | The next sweeper remembers a match |
| Reading them after the sync | A resumed sweep names a silent match |
| Noticing newer indicators | A resumed sweep about changed indicators |
| The check for replaced runs, and doubts about copies | A resumed sweep with a replaced run. Either guard alone keeps it passing. |
| Giving earlier matches to a sweep that ended before the sync | None: in these scenes the sweep outlasts the election. |

## Limits

- An answer waits 250 ms at most for its matches and strays to be committed. A slower write goes on beside the saving of the answer, as it did at the leader.
- If the call about a host that is back from away is lost, it counts as away until a sweep hears it or the next review. It is in the interval meanwhile.
