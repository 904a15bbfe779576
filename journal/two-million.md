# Two million hosts

**The target was 600 questions a minute from 2,000,000 hosts, 99.9% verified, and it is missed by far: 28 of 200.** Even at 60 a minute, 6 of 15 were verified, just after the fleet had started.
400,000 hosts on many machines verified 600 of 600. [docs/sizing.md](../docs/sizing.md) has the figures for operators.

## The questions

1. On one machine of 32 cores: do 15,000 relays start, and what besides asking grows faster than the fleet?
2. Only more machines can show the rest. Do 2,000,000 agents that each do their own work answer 600 questions a minute, over a network that makes
   its own loss and delay? What binds a sweeper that has 8 cores and a link to itself? Is the record right after a site and a tenth of the machines lose power?

## The runs

The setting is that of [many-machines.md](many-machines.md#the-setting), with queriers of 8 cores in three sites, 60 ms apart. Each machine's tunnel carries about 150,000 packets a second, in and out together.
Each line is one run. None is of the release: the last three are of `7197f7d4`, with "Keep a sweeper that is behind from making it worse".

| Hosts | Machines for them | Sharing | Code | Knocks | Verified at 600 a minute | What bound |
|--:|---|---|---|---|--:|---|
| 400,000 | 30 of 4 cores | off | `8e573400`, without LTO | all | 64 of 300 | Their CPU: a lone sweep costs 135 µs a host |
| 2,000,000 | 100 of 4 | on | a little later | none | about 50 of 350 | The sweeper's socket dropped up to 190,000 datagrams a second |
| 2,000,000 | 100 of 4 | on | with a successor, and 32 MB of buffer | none | 15 of 200 | The same. Late pongs also moved the sweeper's role every 3 s |
| | | | and one copy of first receipts | none | 4 of 200 | The same |
| 2,000,000 | 100 of 4 | on | and longer drains | all, then a fifth | 3 of 180 | The queriers' tunnels, and then the socket. The role stayed put |
| **400,000** | 30 of 8 | off | the same | all | **600 of 600**: median 2.16 s, p99 3.20 s, none wrong | |
| **2,000,000** | 90 of 8 | off | the same | a fifth | **28 of 200**, and 19 of 45 at 180 a minute | The sweeper's thread |

Where not all knocked, a firewall on the other machines dropped their knocks. At 2,000,000 a plain client counted the statuses, and only the record below was judged.

| Busy cores, with the tunnel | The five queriers' machines | The others: least, median, most | Into the sweeper |
|---|---|---|---|
| 400,000 | **3.0**, 1.3, 1.6, 1.8, 1.5 | 3.2, 3.7, 4.9 | 135 Mbit/s, none dropped |
| 2,000,000 | 2.1, 2.1, **3.6**, 1.5, 1.9 | 1.8, 2.9, 3.9 | 433 Mbit/s, and 29,000 of 78,000 packets a second dropped |

## What the limit is

**One thread of the sweeper takes in about 50,000 datagrams a second, and uses 2 of its 8 cores in all.** A lone sweep brings 10,000, and cost that thread about 0.8 s, of which ticks were half (measured before the longer drains).
A sweep of 12 questions costs it about 2 s. Replies that wait in the socket then look lost, so every relay of those stores is asked, and the inflow rises to 150,000 a second.
The profile is flat: `OpenSweep::take` has 7% of the thread, BLAKE3 5%, `advance` 4%, the allocator and copies 18%, and the kernel 23%.

The verdicts of 600 questions a minute are 40 Mbit/s, or 5,000 datagrams a second. So the hardware is ten times away, and routes, copies and repeats are the difference.
Next would be a socket and a thread for each share of the stores, and no repeat while the sweeper's own socket has a backlog.

**Knocks are a second limit.** 2,000,000 hosts send each querier 80,000 a second. Starting at 40,000 hosts a second filled the tunnels. Replies were then lost, so every knock wanted one, and the ledger
had no steady leader for the minute that we waited. A real interface would carry that. We did not lengthen the period, since NATs may forget in 30 s.

## Power cuts

`tallyproof-lab check --attach` recorded about 600 questions a minute. The site with the sweeper and the ledger's leader lost power, and then a tenth of the other machines.

| | 400,000 | 2,000,000 |
|---|---|---|
| With failover, in the 12 s after the site went | 37 of 37 verified | All refused, as they were before it |
| While the tenth was down | `suspect`, until 10 s after they started | Refused or `suspect` |
| In time, no wrong count, repeats alike, nodes rejoin | Kept | Kept |
| Saved answers read back from every querier | All 487 | **Broken:** one querier refused all reads |
| Evidence is valid | 274 were, and 213 could not be checked | 10 were, and 17 could not be checked |

The checker fetched the registry once, and going round dead relays now makes new versions. It now fetches it again.
The refusals were 429s, for 96 s until the end. Most likely a restarted lab was fetching the 328 MB registry with the same token, over a lossy link: 256 MB unread stopped a caller altogether.
One reply now counts as at most 128 MB. Neither cut was repeated after these two changes.

## What else grew too fast, or hit a limit

| At 2,000,000 | Change | Gain by itself |
|---|---|---|
| Checking an answer needed 328 MB | A signed extract. A Merkle tree would need a new registry format, and the same key signs either | 430 KB, and 0.6 s for 7.1 |
| The first look-up of a host was refused after 4.8 s | An index of hashes, built as the registry loads | 0.34 s |
| A version came every 50 s, so enrolling a fleet took the square of its size | At most 10 s | A revocation takes 16 s |
| The sweeper read 1,024 datagrams between ticks of 25 to 100 ms | 16,384, and cheaper, longer ticks | The role stayed put. No more was verified |
| With 15,000 relays down, each querier tried to send 300,000 pings a second | 500 relays at a time | Not measured |
| The console took 6.3 s to draw 10,500 silent stores, and their names did not fit a request | 200 rows at first, and 1 MB | Not measured |
| 15,000 relays needed 45,000 threads, of 32,768 | One each where they are short | They start in 10 s |

With every store silent, the console's other pages blocked the browser for at most 0.45 s, against 0.1 s at 200,000.
A querier recorded 65,000 check-ins in about 4 minutes, and evicted no connection. That is about 60% of those due, probably since the lab has few threads for them.
At 200,000, a tenth of the hosts switched off in 6.5 s and on in 10.2 s. **Opening time and a key rotation were not run at 2,000,000.**

## Wrong guesses

- We took the socket's buffer for the cause, and then the bound on a drain. Each was real, and neither was enough.
- We expected slower boots to let one machine hold 2,000,000 agents. At 40,000 a second, half had linked when hellos and the kernel's UDP memory ran away, with 3,000 relays as with 15,000.
- One run seemed to verify 350 of 350. The registry's import had been starved by knocks, so the fleet had no hosts.
