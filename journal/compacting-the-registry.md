# Compacting the registry

The ledger keeps the registry as a snapshot and the amendments since, and the leader replaces both after 256 amendments or once they
outweigh the snapshot. The lab gives its queriers their fleet as such a snapshot, so they start empty, as real ones do.

**The problem.** Round 1 kept every amendment, as JSON, and replayed them all at each start. A fleet with 3,000 relays makes one every 10 s.

**Measured** with three release queriers and no relays: 400,000 hosts enrolled in 40 versions, and then a day at 1,000 changes a minute, which is
8,640 versions of 83 arrivals and 83 departures. Each start is of a follower, three times. The machine was heavily loaded by other work,
so CPU time is the figure to trust.

| | Round 1 | Now |
|---|--:|--:|
| Backup, once enrolled | 86 MB | 31 MB |
| Backup, a day later | 366 MB | 65 MB |
| CPU to start, once enrolled | 0.69 to 0.71 s | 0.35 to 0.48 s |
| CPU to start, a day later | 2.9 to 3.1 s | 0.75 to 0.94 s |
| Time to start, a day later | 3.8 to 5.2 s | 0.7 to 0.9 s |

**What still grows.** A host that has left stays in the registry, at 58 bytes in a snapshot, because old evidence names it. That day's 717,000 departures
are why the backup doubled. Dropping them would break evidence, and the rule that a number is a position.

**Options that we did not build.**

- *One row for the snapshot.* At 400,000 hosts it would hold up every answer behind it in the log, and a change is limited to 48 MiB. Pieces of 512 KiB go in first,
  and one small change then switches to them.
- *A snapshot in each querier's own file.* It would shorten a start, but not the ledger, a backup, or the refill of an empty disk.

**A trap.** A writer claims the next version by expecting its row to be absent. After a compaction it is absent again, so the writer also expects the snapshot to be unchanged.

**The lab.** Enrolling Larkspur would take 40 versions, 10 s apart. As a snapshot, it was in force 5.5 s after the first querier started, while
relays and agents were still starting. In one run each on a loaded machine, `up` took 23.7 s, and round 1's took 15.3 s.

**The tests, run against round 1's code.** `a_long_history_is_compacted_and_queriers_that_missed_it_reach_the_same_registry` gave up waiting for the
amendments to go. `queriers_start_as_init_leaves_them_and_get_the_fleet_from_the_ledger` found the fleet in the first registry. Both pass now.
