# An alarm ends only on evidence

A monitor recovers once every host that could match has said no, at some check after the count fell. Only hosts that were away or dormant when it fired are excused. In between it is `clearing`, and can fire again.

## The problem

In a lab of 1,000 hosts, a monitor fired for ten hosts of one store. A second store went offline and its ten hosts began to match, and the first was cured. The monitor sent "has recovered: 0 hosts match", with `at_most` 0.
It took the missing hosts to match as often as the rest, and at a count of 0 that is never. A test demanded this, on the ground that one dark store would otherwise keep a monitor firing and mask the next outbreak.
Also, when three matches were cured as five others began, the webhook heard nothing, since the count had not doubled.

## Options

These were weighed by reasoning. Only the last was built.

| Recover when | Why not |
|---|---|
| the interval's upper end is at most `above` | With 0.7% of 400,000 hosts unheard it is about 2,800 in every answer, so no monitor would recover. |
| every host has said no since the alarm began | The second store had said no during the alarm, before it went offline. |
| every host has said no since the count fell, but for those that are away now | Malware that stops an agent would end the alarm half an hour later. A daily expiry would do the same for dormant hosts. |
| the same, but for those that were away or dormant when it fired | Chosen. Its price is that one host which dies during an alarm holds a monitor with a threshold of 0 until its owner excuses it. That masks nothing, since a clearing monitor fires again. |

## Smaller decisions

- **The set that is kept has the hosts that said no, and not the awaited ones.** A host that enrols or moves while a monitor clears is then awaited with no special case.
- **A failure or a clone takes a no back.** I first thought that a cloned host fails. It is listed as unheard, like thousands whose no must stand, so the check asks the querier's list of clones.
- **Clearing takes two checks in a row, like recovery.** Otherwise a count that dips for one check would fire again each time.
- **Clearing sends no event, and `firing_since` stays set.** A receiver or a script that knows only of firing and recovery then still takes the alarm for open.
- **A clearing monitor is checked every 10 minutes at least.** Periods are counted from the epoch, so a daily one always asks at midnight UTC, and would never hear the stores that are closed then.
- **`monitor.changed` can come at every check.** With only the last 100 events kept, it would have pushed out the last alarm, which reads as "the webhook was never told" and fires again. It would also have dropped calls that were still owed. Both are now kept.
- **A store that is closed changes no monitor's health.** Its answers are incomplete, which would have sent `monitor.stopped` every night.
- **An alarm that an earlier release left open** takes its excused hosts from the saved answer of its first event. If that has gone, nobody is excused.

## Hosts that die during an alarm

At first only revoking released such a host. That needs an admin, and takes a machine that may be infected out of every interval. Letting it lapse after a day would let malware end an alarm by stopping the agent.
So the monitor's owner can excuse hosts and stores, for this alarm alone, with a line in the audit log. There is no "excuse all that are awaited": that set changes between reading it and sending the request.

## Late verdicts

A host that was late for every check never fired a monitor, and held up every recovery. These were weighed on paper.

| Option | Why not |
|---|---|
| Each check waits for its late record | In a large fleet every record runs its full time, so every alarm would come 10 s later. |
| Carry late verdicts into the next check | A daily monitor would fire a day late, and a change of leader would lose them. |
| Check again at once when a record has news | The slow host is late for that check too, and a changing fact would keep the checks coming. |
| **Work out the last check again, with the late verdicts** | Chosen. It costs no sweep, and a write only if some host's standing changes. |

The amended check must not count as a second one, or one sweep would confirm its own recovery.

## An honest fleet still recovers

A debug build on 4 shared cores ran a lab of 10,000 hosts, 60 relays and 20% loss, with 500 hosts away for good. A monitor with a period of 2 s had three outbreaks of 40 hosts.
It recovered 3.7, 4.0 and 4.0 s after the cures, with no other event.

A release build alone on 32 cores ran `scripts/cure-and-opening target/release "cure cure opening" --agents 400000`, with seeds 1852365206 and 1157367341. About 20,000 hosts were away, and each outbreak had 400.
The monitor fired 1.0 to 1.7 s after each, and recovered 2.5, 2.8, 3.5 and 3.2 s after the cures. All 24 checks were `verified`.
No host vanished meanwhile. With `--churn 1` about 2,700 are unheard at any time, each for ten minutes, so recovery should take that long. That was not run.

## Sizes

From `the_rows_of_a_monitor_stay_small_at_400_000_hosts`, with hosts drawn at random from 400,000. A set's row is written only when it changes, and listing monitors reads only the state.

| Row | Bytes |
|---|--:|
| The state, with 200 names and no last check | 3,335 |
| The excused, if a twentieth are away | 39,726 |
| The cleared, if another 0.7% are unheard | 42,954 |
| The worst set, with half of the hosts | 100,034 |
