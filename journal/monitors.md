# Monitors live in the ledger, and go by receipts

The leader checks the monitors that are due, and commits each check together with its state and the webhook calls that it owes. A monitor fires on the count of receipts,
and recovers only when the missing hosts could not plausibly put it over the threshold. **Corrected:** that gave false recoveries, and [it now waits for their no](monitor-clearing.md).

## The problem

A watch died with its browser tab. An alert must outlive any querier, must not come twice for one outbreak, and must cost analysts little.

## What keeps it from flapping

A model of one week at a check a minute, with a count that never changes. Each host is away for ten minutes a day, and the sampled count has the error of 512 witnesses.
The figures are how often it fires, from one run.

| Fires and recovers on | 300 match, above 298 | 3,000, above 2,979 | 3,000, above 2,900 | 3,000, above 3,100 |
|---|--:|--:|--:|--:|
| The sampled `count` | 458 | 2,569 | 1,911 | 1,308 |
| Receipts | 458 | 720 | 1 | 0 |
| Receipts, and two checks to recover | 416 | 531 | 1 | 0 |
| The same, with the missing hosts and 3 standard errors added | 6 | 1 | 1 | 0 |
| **With 5** | 1 | 1 | 1 | 0 |

We began with 3, and the unit test of this showed it firing twice. With 5, a monitor at 3,000 must fall about 1.5% below its threshold to recover.

The answer's own interval would have been simpler. But its upper end takes every host of a dark store to match, so one dark store anywhere would keep a monitor firing, and it could not
fire for the next outbreak. We did not build that.

## Who asks, and who calls

| Option | |
|---|---|
| Every querier checks and calls, and the receiver drops repeats | Five times the sweeps. They would see an outbreak at different checks, and so could not agree on an ID. Not built. |
| The leader calls, and then records that it did | A leader that dies in between has the next one fire again under another ID. Not built. |
| **The leader records the event, calls, and records the delivery** | A death in between repeats the call, under the same ID. |

Each commit expects the state that its check began from, so a leader that was paused cannot add an old check. With no majority nothing can be recorded, which is
just when "answers have stopped" matters. So there each querier calls by itself, with an ID made from the monitor's last check.

## What is kept

An answer with its evidence takes 60 KB, so 20 monitors at a check a minute would add 1.7 GB a day to each querier. A check is about 150 bytes, and each monitor keeps 1,440.
Only an answer that causes an event is saved whole. The price is that the other queriers learn a monitor's matches only from those answers, so a new leader may not know the latest. **Corrected:** that gave false recoveries, and [the matches are now in the ledger](monitor-matches.md).

## What was run

`an_outbreak_fires_once_though_two_leaders_die_and_one_is_in_mid_call` has an HTTP receiver that checks every call with the `standardwebhooks` crate. It leaves the first call unanswered while the leader is killed. The next leader repeats it
with the same ID and body, that leader is killed too, and nothing more comes until the recovery. `scripts/test-console` checks calls with the same project's JavaScript library.
[Twenty monitors at Larkspur](census-and-groups.md#at-larkspur) made all their checks.
