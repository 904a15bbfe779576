# A path with no relay

The sweeper asks hosts that the relays have not brought, over UDP paths that agents keep open to every querier. It does so with a relay's own code, and for no more hosts than the tolerance.
Relays that hide few hosts then fail, and relays that hide many are flagged.

## The problem

Relays that own every path to some matches could drop them, and leave a `verified` 0. [The entry on that](bugs/new-hidden-hosts-look-crashed.md) called it impossible to fix, since a crash sends the querier the same bytes.
That holds only while relays are the only way to a host. Every agent already reached the queriers, for its check-ins.

## Who keeps the path open, and to whom

These were weighed on paper. Only the last was built.

| Option | Why not |
|---|---|
| Ask over the check-in's HTTPS | Check-ins are minutes apart. Holding 400,000 connections open costs far more than 400,000 addresses. |
| The relays' hello and welcome, to the queriers | Six datagrams for each path and period. A NAT is refreshed by what leaves it, whether or not that arrives, so one datagram with no reply will do. |
| Paths to the sweeper and its successor only | Two fifths of the knocks. But today any follower can win the lead, and a hidden host gets no sweep from which to learn that. This is worth doing once a successor is named. |
| Each host keeps paths to two fixed queriers, which pass the sweeper's requests on | The same saving, at one more hop between data centres, and a host has no path while both are down. |
| **A knock at every querier, every 25 s** | It takes about 60 bytes on the wire, so 12 bytes a second for each host, and 16,000 datagrams a second at each querier of a full fleet. |

A first design had the agent confirm a path before the querier used it, in three copies each way. That would have been 54 datagrams for each host at its start, three times what linking to its relays takes.
So a querier uses a path from the first knock. The agent's word that replies reach it serves only to show the path's state, and to estimate the round trip.

In a store of 3,000 hosts, those knocks would take 29% of a DSL line. Two seeds and a test of large stores failed once the path was on, probably for that reason. So above 512 seats the period grows with the store, and its paths then last only behind a NAT with a longer memory.
Knocking at two queriers would move that limit to 1,280.

The port is the ledger's number over UDP, and not the querier's own UDP port. A firewall can then go on admitting only the top relays to that one.

## How it asks

A late store is often a full one, and 190 requests that each carry a sweep of 1 kB would take half a second of a DSL line. So it needs collectors, probes and a budget, which a relay's job has already.
The querier makes such jobs for itself, with links to only the missing hosts. It reads the hosts' replies itself, so they sign no reports.

A flow is not told of what comes this way. It goes on asking the relays, so they are still judged by what they bring, and a failed primary is still replaced.

## The bound

The first plan capped the hosts that a sweep asks in all. Relays could spend that with decoys: hold honest hosts back until they have been asked, then let them through. Few hosts would be missing in the end, so the answer would be `verified`, and the real matches never asked.
So the cap is on hosts that are outstanding at one time, and a place is freed when a relay brings its host. Asking early, which saves time in honest fleets, may use only a quarter of it.

The bound is the most hosts that the status test tolerates, and not a flat 2%. That test allows for chance, so with a flat 2% relays could have hidden a few more than the bound, and stayed under it.

[An attack on it](bugs/new-hosts-that-the-direct-path-does-not-ask.md) found two more ways to use decoys, one to use collectors, a gap between the bound and the tolerance, and one by which a hidden host passed for down.

## What it costs

`23f36eb5` and `67313dd7` ran in turn on a quiet machine with 32 cores, three times each, with `tallyproof-lab bench --distinct` at 400,000 agents. The second also has [runs](runs.md) and dormant hosts, so these are the costs of all three, and not of this path by itself.
Each verified and saved 540 of 540, and none was wrong. A cell has the range of the three runs.

| | Uniform, 300 a minute: before | After | Uneven, 50 a minute: before | After |
|---|--:|--:|--:|--:|
| Median | 1.42 to 1.82 s | 1.47 to 1.89 s | about 2.8 s | about 2.8 s |
| Slowest | up to 2.85 s | up to 2.86 s | 2.97 to 3.21 s | **3.40 to 3.67 s** |
| CPU-seconds a question | 4.0 to 4.2 | 4.3 | 15.0 to 17.1 | **17.7 to 20.0** |
| Running hosts unheard in a run | 0 | 0 | 46 to 377 | 29 to 55 |
| Bytes a host on the uplink | 47 to 52 | 50 to 52 | 144 to 172 | **174 to 187** |
| Datagrams into the queriers, for each question | 3,300 | 18,000 | 17,000 | 100,000 |
| Until the lab is ready | 16 to 19 s | 29 to 34 s | 46 to 77 s | 51 to 101 s |

The datagrams are nearly all knocks. The slowest answers probably wait for a far store's tries over this path, which has not been confirmed.

A second set of runs, of `ceee929b`, had one miss. Each is `tallyproof-lab bench --agents 400000 --distinct --idle-s 2 --profile uneven --rate 50 --questions 30`, in a release build, alone on 32 cores.
`--no-direct-path` closes the queriers' end, and agents still knock.

| | Path open | Blocked | Blocked |
|---|--:|--:|--:|
| Seed | 578070500 | 955098951 | 2298116801 |
| Verified and saved, of 30 | **29** | 30 | 30 |
| Wrong | 0 | 0 | 0 |
| Median, p90 and slowest reply, in s | 2.79, 3.22, **3.93** | 2.79, 3.03, 3.54 | 2.79, 2.97, 3.09 |
| CPU-seconds a question (the queriers' part) | 18.1 (2.42) | 18.2 (1.87) | 17.1 (1.81) |
| Running hosts unheard, of 11.3 million | 4 | 118 | 75 |
| Bytes a host on the uplink | 183 | 182 | 163 |
| Datagrams into the queriers, for each question | 102,000 | 18,500 | 16,400 |
| Until the lab is ready | 65 s | 62 s | 56 s |

The miss was asked 34 s into the run, and was `incomplete`: "time ran out before the fleet had answered". It left 22,855 hosts unheard, where about 22,600 are down at any time.
Over both sets, 119 of 120 answers were verified with the path, 60 of 60 with it blocked, and 90 of 90 at `23f36eb5`. That is too few to blame the path, and one blocked run had a slow tail too.

The lab is ready later probably because it now waits for each agent's first knocks, which a large store spreads over up to 25 s. The time to a first verified answer was not measured.

## What is left

- A flood of the store's own link, or of the sweeper's direct socket, still makes hosts look crashed. The answer says when the path was down.
- A querier keeps its paths across a restart. One on an empty disk knows 80% of the paths after 25 s, and 99% after 75 s, at 20% loss.
- A host that has lost two sweeps on every path is not asked until its next knock, up to 25 s later.
- It has not run behind a real NAT.
