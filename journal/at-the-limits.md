# The promises at 400,000 hosts, under load and faults

## The questions

Each needs the full size on 32 quiet cores, for longer than a benchmark's run may last.

1. With each hostile mode in front of a fifth of the fleet, at 300 questions a minute, are 95% of the replies `suspect`, or else right?
2. Are 99.5% verified through each of `drill`'s faults, with the queriers in three sites, and while 30% of the hosts switch off and on?
3. Does half an hour of an incident's load, with hunts and a fault every minute, give a wrong answer, a lost one, a late one, or memory that keeps growing?

## The answers

**No answer was wrong, and no reply took over 5 s. Most targets were missed.** Each figure is one run on one machine with 32 cores, with uneven links and five queriers in three sites 30 ms apart. That machine also plays every relay and agent, so a hostile relay's work slows everybody. Most figures are of `80727ef4`, before the fixes that they led to.

    tallyproof-lab up --dir LAB --agents 400000 --profile uneven --churn 1 --sites 3 --querier-delay-ms 30 &
    scripts/at-the-limits PROGRAMS LAB OUT drop stall stall:0.6 hide-fifth:1 dark soak:600
    tallyproof-lab drill --attach --dir LAB --rate 300 --faults 1

### Hostile relays

Each cell is the `suspect` replies among 100, at 300 a minute. The rest were refused. The first column is of seed 130001, and the others of 130003.

| Relays | `80727ef4` | With [probes](bugs/r4-stalling-relays-got-questions-refused.md), `a58eddae` | And shared sweeps |
|---|--:|--:|--:|
| `drop` in front of 20.5% | 100 | | |
| `drop` in front of 12% | | **92** | |
| `hide-stores` | 98 | | |
| `hide-fifth` everywhere | 100 | | |
| `forge` | | 100 | |
| `stall` in front of 20.5% | **62** | **23** | 100 |
| `stall` in front of 60% | | **4** | **10** |
| `flood` | | **0** | |

The flooders send more than one machine can carry. With all the fixes, `caa2a83f` gave these on seed 130004, and the last two rows above were not run again:

| Relays | Replies |
|---|---|
| `stall`, `drop` or `replay` in front of 20.5%, and `drop` in front of 12% | 100 `suspect` each |
| `hide-probing` | 92 `suspect`, 7 verified with every running match, 1 `incomplete` |
| `duplicate` | 100 verified, 99 with every running match |

`hide-matches`, `hide-outbreak`, `hide-learned` and `frame` were not run at this size.

Probes alone made stalling worse, though they had mended it among 4,000 hosts. Once hiding was found, a sweep started every second, and each asked for the hidden hosts until its deadline. That took 30 cores, the half time grew from 0.45 to 1.9 s, and the sweeper's thread was too late to blame anybody. Now the next sweep waits for as long as its oldest question can. Going on measuring the half time as well gave 70, so that was left out. With 60% stalled the machine is still full, and the role moves.

### Faults

| Fault, on `80727ef4` | Missed | Asked |
|---|--:|--:|
| None, a rolling restart, a tenth or a zone of the relays killed | 0 | 381 |
| The sweeper killed, frozen or cut off | 11 | 193 |
| The leader killed, frozen or cut off | 5 | 195 |
| A site killed, frozen, cut off, lossy or flapping | 25 | 316 |
| Every top relay killed, which gave `suspect` for 3.2 s | 28 | 73 |
| 5% of the hosts go dark as the leader and the sweeper are killed, counting only refusals | 1 | 100 |
| 30% of the hosts switch off, 3,000 at a time, and then on | 8 | 2,121 |
| They switch off in one instant, and then on (`b9f7e3e9`) | 75 | 2,015 |

The target of 0.5% is met only by the first row and the gradual switching. Nearly every question that a querier's fault cost was 2.3 to 3.7 s old when it struck. At this load the median wait is 3.2 s with no fault, of which up to 0.9 s is the queue, so there is no room for a takeover:

| Step | Time |
|---|---|
| Noticing the loss | 0.3 s |
| Playing back three or four sweeps | 0.4 to 0.65 s |
| First tries on the direct path that the last sweeper had begun, and not finished | Up to 0.9 s |

A profile showed that the successor ranked every host for every query on one thread, since it opened all receipts before any sample had filled. It now opens them in rounds, and the playback took 0.3 to 0.43 s in six takeovers. **That did not cut the misses:** 29 of 396 on that seed, and 3 of 208 on another. Copying unfinished tries is the next thing to try. It needs care, since a try counts only if the last sweeper's own link was sound.

### An incident with faults

Half an hour was not run, since judging it takes another quarter of an hour. Each run had two hunts, 500 monitors and a fault every minute.

| Build | Length | Verified | Longest reply | Queriers' memory, at 20 s and at the end |
|---|--:|--:|--:|---|
| `80727ef4` | 600 s | 7,562 of 7,600 | 4.86 s | 0.4 to 0.9 GB, then 0.6 to 1.5 GB |
| `0fda16e0` | 300 s | 3,737 of 3,800 | 4.60 s | 0.4 to 1.3 GB, then 0.5 to 1.6 GB |

Memory rose in steps as queriers took over, and by 5 to 25 MB a minute between those. Runs this short cannot show whether it levels off.

In the first run the script made 100 relays forge, without telling the judge. It then called 195 answers wrong for convicting honest relays. Exactly 100 relays were convicted, but their names were not compared. The script now makes them stall.

All the second run's misses were for overload, behind [larger groups of monitors](bugs/r4-new-monitors-wait-for-minutes.md). That change was undone.
