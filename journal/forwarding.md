# One rule for a lost leader

## The problem

A querier forwards each question to the leader. Five functions each handled one way of losing that leader. They read the clock, so the simulator never ran them, and the scoreboard could not show what a frozen leader costs.
A call to a leader that fell silent in its first 2 s was dropped. A later one was looked at only if all else failed, so a second attempt's `verified` could replace a sound `suspect`.

## What was built

`protocol/src/forwarding` is a state machine for one question, which the service and the scoreboard both drive. It keeps every attempt open, and gives each reply one of four worths.

| Option | Why not |
|---|---|
| Take any first `verified` | A leader that froze in mid-sweep has used up its patience on the freeze. Its answer may lack up to 2% of the hosts, which its successor would hear. So it is only a fallback |
| Wait for every open attempt before falling back | A dead leader's call stays open until 4.75 s, which leaves little time to save. Only a refusal waits |
| Leave an old question with a leader that has been replaced | That rule existed because asking again dropped the first call. It is gone |
| Ask again when progress is slow | Overload would start a second sweep, and a third |

These were rejected by reasoning, and not measured.

## Figures

`score leader/ --seeds 1`, with 12,000 hosts, 100 questions a minute and the timing core of `0f964949`. These are few questions, and the old rules have no figures, since they could not be simulated.

| Scene | As expected | Slowest |
|---|--:|--:|
| The leader crashes, on the uneven fleet | 38 of 38 | 3.3 s |
| It freezes for 8 s, or for 1 s | 52 of 52 | 3.3 s |
| It freezes for 8 s, on the uniform fleet | 38 of 38 | 1.3 s |
| Each leader freezes for 1.2 s in every 4 | 28 of 28 | 3.3 s |
| The same, while a tenth of the hosts are down | 25 of 28 `suspect`, and 3 refused | |

I first gave these scenes 4,000 hosts and 300 questions a minute, and 26 to 73% were verified. That mostly measured something else: so small a fleet puts its 600 witnesses on a few cellular lines, and missed 12% with no change of leader. But a cold leader did make it much worse.

## What is left

- Trials and giving way still read the clock, and are not simulated. Nor is the copying of the pace, so a simulated successor is colder than a real one.
- A leader that gives way disowns its poor answer, so its successor's `verified` can still follow that `suspect`. The successor is told who testified.
- Only the scoreboard forwards. The seeds of `simulate` ask a querier directly.
