# Questions about a few hosts

## The problem

An incident's load has ten questions a second about single hosts, which is two thirds of all its queries. Each was a full query of a sweep of the fleet: 400,000 evaluations, 88 witnesses from all over the fleet, and 80 kB of evidence.
At 400,000 uneven agents, under that load, `60dcc58c` verified 442 of 450 of them with a median of 2.6 s, and `fd6e1ac4` verified 204.

One promise stands in the way of asking only the host. If relays hide a fifth of the fleet, 95% of answers must be `suspect`, whatever their scope.

## The options

Only the last was built. The first two were rejected on reading the code, so they have no figures of their own.

| | For | Against |
|---|---|---|
| **A cheaper place in the whole sweep,** with no witnesses from outside the scope | No new path. The promise holds as it is. | The question still waits for a sweep to start, and for 82% of the fleet. In the run above, half of the fleet took 0.9 s. Every host still evaluates it, and it takes room from other questions. |
| **A small sweep through the relays,** with flows for the parts in scope | It serves a whole store too, and hosts with no direct path. | Relays learn which store is of interest. Ten more sweeps a second pass through their replay windows of 128, which they save, and through their rules for past and doubted sweeps. Every rule that reads a sweep as a sample of the fleet needs a case for a partial one: presence, blame, pace, the direct path's bound, and takeover. Witnesses need a second round trip. |
| **A lookup on the path with no relay** | One round trip, since nobody is there to learn from a witness. No relay, agent or format changes. | It needs a direct path, and suits only a few hosts. |

What settled it is that a lookup can be made to **answer only when it has nothing to judge.** Every host in the scope has signed, or else the question goes to a sweep. So it has no closing rule, no patience, no late record and no takeover, and it cannot teach anything false.

## Details that mattered

- **A race, and not a timeout.** A slow host needs more than the round trip and 0.3 s after which the question joins a sweep. Giving the lookup up then would cost such a host a sweep's wait and two more round trips. So both go on, and the first answer stands. The sweep's query is then wasted. With a flat 0.3 s, lookups at full size started sweeps of their own, so far hosts now get their round trip.
- **A run number of their own.** With the sweeps' numbers, 200 lookups in an instant would have put a sweep that was still on its way behind a host's replay window. An agent evicts open sweeps from its fullest run, so lookups also evict only each other.
- **The first rule for the hidden fifth was too weak.** It let any sound sweep vouch for 2 s. Sweeps start about every 0.7 s, so relays could have hidden a fifth from two in three, and had nearly every lookup verified. Now a sweep that gives up on a fifth stops lookups for 10 s. At first one that was merely late by a fifth did too, and at full size a volley of long questions then sent the lookups into sweeps for 6 s.
- **The 2 s count from when the sweep reached 82%,** and not from its start. Under load at full size that takes about 1.1 s, and the next sweep starts only afterwards, so the first way would have left gaps.
- **At first a fleet of up to 16 hosts was never swept for a question** while a sweep vouched for it, so its relays went untested. A lookup now takes at most a tenth of the fleet.

## What it costs

For up to 2 s after relays begin to hide a fifth, a lookup is `verified` where a sweep's answer would have been `suspect`. Its count is right, since it heard every host that could match.
On an idle fleet no sweep is fresh, so a lone question about one host is swept, and is no quicker than before.

## Results

An incident's load without monitors, for 30 s, with five queriers and the uneven fleet on three cores of a busy machine. No answer was wrong, and the lab verified every answer's evidence.

| Agents | Verified | Median | p99 | Median of the fleet-wide questions beside them |
|--:|--:|--:|--:|--:|
| 15,000 | 300 of 300 | 0.13 s | 2.07 s | 2.66 s |
| 15,000 | 300 of 300 | 0.10 s | 1.99 s | 2.46 s |
| 12,000, with wide sweeps, which filled the cores | 300 of 300 | 0.23 s | 2.59 s | 2.22 s |

At 400,000 agents on 32 quiet cores, also without monitors, one run of `c17c2856` verified 300 of 300, with a median of 0.37 s and a p99 of 2.25 s. That was before the later hedge and the narrower doubt above.
A question then also made four round trips to the protocol's thread before it was asked, and waited for two saves after it, while that thread was busy with sweeps. A lookup now makes one, and waits for neither.

A lookup's evidence takes 1.8 kB at 400,000 hosts. `tallyproof verify` and the Python verifier accept it unchanged.
