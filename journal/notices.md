# Notices of switching off

An agent that stops signs a numbered notice, and the queriers append notices to the ledger in batches and keep each host's
greatest entry in memory. For sleep, systemd stops the agent and starts it again, so the agent has no code for it. Most notices of switching off now go [in one datagram](farewells.md).

## The problem

With 30% of hosts off for the night, every answer was suspect, and a tolerance of 30% let relays hide a fifth of the fleet unnoticed.
So a host must say that it is going, on a path that no relay is on. A chain closes its stores together: 120,000 hosts in five minutes.

Only the chosen options below were built. The others were rejected by reasoning, and have no numbers.

## Refusing replays

| Option | Why not |
|---|---|
| A timestamp | Agents' clocks are not trusted. |
| A counter on the agent's disk | A disk that is restored or read-only breaks it, and it needs an fsync at shutdown. |
| A nonce from the querier for each notice | A second round trip at shutdown, and every querier must know which nonces are spent. |
| **A serial that the ledger keeps** | Chosen. A notice must carry the next one, and a refusal says what that is. |

An agent learns its serial from the notice that it gives at start, so stopping takes one request. A querier syncs with the leader before it
checks a batch, so an old disk lets no replay in. After the whole ledger is restored from a backup, serials go back with it, and notices
given since could be replayed by someone who had read them inside TLS. A receipt would end such a lease.

**Corrected.** Serials did not stop a false querier, which could name any serial in a refusal and keep the "off" that the agent then signed. Every request is now [signed with a challenge](signed-requests.md), at the price of the round trip that we had refused.

## Keeping leases

A row for each host would make a querier scan 400,000 rows to see what changed. And a batch of conditional writes fails whole when one host in it has raced.
So the table is a log of batches, and entries merge by taking the greatest: the highest serial, then "on" before "off", then the earliest.
Order and repeats make no difference, which gives three things:

- Five queriers write with no lock.
- A receipt ends a lease by writing "on" under that lease's serial. A newer notice has a higher serial, and stays.
- Compaction rewrites the live entries of rows over an hour old, and deletes those rows. A querier that lags loses nothing.

Whether a notice is older than a sweep is judged by when that querier first saw it, on its own monotonic clock.

## Sleep

A logind inhibitor needs a D-Bus client and a connection in every idle agent, and races NetworkManager, which disconnects on the same signal.
A hook in `system-sleep` runs later still. So a unit before `sleep.target` stops the agent, and the same script runs in NetworkManager's
`pre-down` hook, which it waits for. Waking then gives fresh links and facts too. This follows their manuals: no host has really slept in a test.

## Measured

120,000 agents, 900 relays and 5 queriers on one 32-core machine. Other work kept its load average between 30 and 500, so the waits are poor evidence.
`closing_time` opens a TLS connection for each host, and starts without the serial, as an agent does at start.

| | Rate | A notice waits | All five queriers | Raft entries |
|---|--:|--:|--:|--:|
| 120,000 off, over 300 s | 400 a second | p50 77 ms, p99 210 ms, worst 596 ms | 1.26 cores, against 0.1 without | 12,955 |
| 120,000 on, all at once | 4,000 a second | all done in 30 s | 3.4 cores | 1,179 |
| The lab's `switch-off` and `heal` of 120,000 | | 59 s and 49 s | | |

None failed. An entry takes 11 to 13 bytes in the table. A data directory grew by 22 MB during the first run and by 10 MB during the second,
which includes Raft's log and about 8 MB and 2 MB of answers. A querier's own memory grew by 29 MB. Every querier had a notice in force within 0.12 s of the
agent's reply (20 trials). Listing 120,000 hosts took 0.8 s. An idle agent took 16.9 MB and 0.073% of a core, against 15.2 MB and 0.076% before (release builds, one run each).

| Questions meanwhile | p50 | p90 | p99 | Mean time to save |
|---|--:|--:|--:|--:|
| Larkspur's mix, before (100) | 0.65 s | 0.92 s | 1.38 s | |
| during the 300 s (295) | 0.86 s | 1.79 s | 2.67 s | |
| after (100) | 0.91 s | 1.51 s | 2.06 s | |
| One common question, in alternate 10 s without notices (255) | 0.39 s | 0.47 s | 0.56 s | 7.5 ms |
| and with 400 a second (255) | 0.41 s | 0.71 s | 1.66 s | 9.9 ms |

All of those were verified and saved. The longer tail may come from the notices, or from their senders, which share the cores with relays of low priority.
A control that sent the notices to a second fleet could not tell: the machine was by then so overloaded that questions failed with no notices at all.
Its medians were 0.46 s with none, 0.62 s with notices to the other fleet and 1.08 s with notices to this one, and saving took 30, 26 and 65 ms.
In a second, shorter control nothing failed (102 questions each, load average over 300). In the same order, p50 was 0.42, 0.53 and 0.49 s, p90 was
0.73, 1.85 and 1.40 s, and saving took 10, 17 and 28 ms. That puts the tail down to sharing the machine, and leaves saving somewhat slower.
**So "notices do not slow answers" is not shown.** Repeat this on a quiet machine. If it is false, first lengthen `BETWEEN_BATCHES`, since a notice
cost the queriers 2.9 ms of CPU in batches of 9, and 0.8 ms in batches of 100.

Compaction and the ending of leases have unit tests, and ran once on a lab of 3,000 hosts, in a build that compacted after 5 s. 56 rows became one.
A paused querier and one with an emptied disk then agreed with the rest, as did all five after a restart.
