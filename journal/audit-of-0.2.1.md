# The audit of 0.2.1

A model ran [the audit](../audit/README.md) on release builds, with fresh seeds and all 84 scenes. The last three runs each had eight cores of a machine whose other cores were building and testing.
In no run was anything confirmed lost, or a count or an interval wrong.

| Seed | Commit | Questions | Rows kept | Broken |
|---|---|--:|--:|---|
| 14361366 | `d7c7adbb`, on shared cores | 7,974 | 79 | D1, D23, D25, D30, D48, D60, D63, A23 |
| 5064779 | `482f67fe` | 6,992 | 86 | D1, A21 |
| 10919862 | `4490844b` | 6,185 | 81 | B1, D1, D9, D23, D28, D47, A21 |
| 23094758 | `c14a871a` | 6,903 | 84 | D1, A21, A23 |

The self-test told 70 lies in the history of 5064779, and all were caught.

## What broke them

| Rows | Seed | What happened | State |
|---|---|---|---|
| D30 | 14361366 | [Top relays that were behind were named.](bugs/r3-new-a-top-relay-that-is-behind-is-named.md) | Fixed, and kept since |
| D48 | 14361366 | One revocation, made during a restore, was not in the audit log. | Fixed, and kept since |
| D60 | 14361366 | A monitor fired again after a restore, as the manual says it does. | **The checker was widened** to allow that |
| D1, D23, D25, D63, A23 | 14361366 | Refusals and delays while 190 agents stopped or started, and one needless handover. | Probably starved cores, not proven |
| D1, D28 | The last three | 7, 6 and 1 of about 2,500 due answers were `incomplete`. Those that were read had a small count, an unheard host, and no path without a relay. That fits the rule for the 75 s after a querier starts without the hosts' addresses. Their reason says that time ran out, though they took under 2.2 s. | Open. It is the cost of [K9's fix](bugs/r3-k09-hosts-with-no-direct-path-yet.md) |
| A21 | 5064779, 23094758 | In 66 and 20 of over 2,000 reads, a late record said that it was not complete, though no querier had failed. In both runs that was during a rotation of the keys, and in the first also after a jump of the leader's clock. | Open, and not traced further. It errs on the safe side |
| B1, D1, D9, D23, D47, A21 | 10919862 | One querier stalled for about 8 s, just after an indicator was published to 240 agents on the same eight cores. Three replies took 5.1 to 6.3 s, and others were 503. It served a token 3.6 s after its revocation, as [a querier that is cut off](bugs/r3-j19-revoked-token-reads-metrics.md) does. The load average was over 400. | Probably starved cores, not proven |
| A23 | 23094758 | Three of 255 answers had 2 or 3 reports of progress in about a second, and not five. Each came during a fault among the queriers. | Not traced |
