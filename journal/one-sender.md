# One sender for every webhook

Monitors' events, heartbeats, outages and hunts each called webhooks with guards of their own, and testers found the guard that each lacked: the gate, a fresh read of the webhook, an ID that survives a restore. None was bounded, so [a receiver that hung](bugs/r4-hung-webhook.md) stopped all questions.

Now a caller names the monitor or hunt, and is given a `Turn` (`monitors/src/sender.rs`), which is the only thing that can post. The guards come after the wait for a place, which can be minutes. A call that is waiting follows its webhook if that moves.

## Where a call waits

These were weighed by reading, and only the last was built.

| Option | Why not, or why |
|---|---|
| An asynchronous client | A second HTTP, TLS and proxy stack beside the one that sign-on uses, and its look-ups of names use the same blocking pool. |
| One pool of its own | A dead receiver fills it, and delays all others. |
| A bound for each server alone | 3,000 monitors on many dead servers could hold thousands of threads for each kind of call. |
| **A thread for each call, with places** | Each server has one place of its own, and borrows up to 96 of 768. A URL takes at most 32, so that it leaves room for others behind its server. |

So threads are at most 768 and one for each server. Eight dead servers with several URLs each can reduce a sound one to one call at a time, and four dead URLs can hold up a fifth on their own server.

## Measured

One run, of development builds on four cores of a machine with a load of 110 to 200: five queriers, 2,000 hosts, 3,000 firing monitors with a period of 30 s, one hung receiver, and one question a second.

| | Monitors | Open calls | Verified and saved |
|---|--:|--:|--:|
| 0.3.0, release build, six cores | 1,500 | 512 | 29 of 117 |
| With the sender | 3,000 | 32 | 238 of 257 |

The aim is 99%, and **this run does not show it**. The leader had at most 155 threads. Of the 19 misses, 12 were answers that were not saved in time, and 2 were refused as overload. They came in bursts, about as often as the checks. Whether that is the busy machine or the monitors' own work is not known: the same run with a sound receiver has yet to be made. A second run verified 63 of 63 before the outbreak, and then could not set its scene.

## Outages

A call that reports an outage cannot sync. It is still barred by a restore, by a doubt that the querier knows of, and by `trust_cut_off_s`. The gate is also shut for a querier that started during the outage, since nobody can vouch for it. That one may call, as before, or nobody would report that only one querier has come back.
