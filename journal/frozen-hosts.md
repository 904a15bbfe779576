# Frozen hosts in late records

## The problem

[An audit](audit-of-takeover.md) found hosts that were frozen for 12 s missing from complete late records. The simulator's slow hosts had only delayed their replies, so no test had a queue on the way in.

To trace it, one of eight real agents was stopped for 10 s, at four questions a second, with three relays and no loss. Its socket held 1.8 MB at the end, and dropped nothing, since root gets 16 MB. Still, the records of the questions from 2.0 to 2.5 s lacked it.

## Two causes

| Cause | Change |
|---|---|
| The agent's backlog keeps 256 requests of a relay, and dropped the oldest. Most are repeats, so whole sweeps went. | It drops repeats first. |
| An unprivileged agent gets 416 kB where `net.core.rmem_max` is 212,992. In that run it would have been full after 2.5 s. | None yet. Raise that setting on hosts that often freeze. |

The first guess had been the socket alone. Which of the two the audit met is not known.
