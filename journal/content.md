# Content goes through relays and LANs, in signed pieces

Hosts get lists and indicators from a neighbour, or else a relay, or in the end a querier. It is safe against relays that withhold or alter. **It missed its targets for speed at 400,000,** on a machine that it overloaded.

## The problem

Each agent fetched [every indicator from a querier](indicators.md), which took 17 minutes for the largest, and sent a copy for each host over its store's uplink. The targets, on the uneven fleet: 10,000 addresses on 99% of the running hosts in 15 s, 100,000 in 3 minutes, the largest indicator in a minute, and questions at most a fifth slower.

The uplink is the limit. 10,000 addresses are about 40 kB in pieces, and 50 kB after loss, or 0.13 s of DSL. A store of 190 needs 22 copies: 3 for its segments, and 19 for hosts on none. So segments go first, which serves 90%, and the last 1% are lone hosts of large DSL stores.

## The options

Only those in bold were built. The others were reasoned about.

| | |
|---|---|
| **Ask again for the missing pieces** | To one receiver that sends 1.25 pieces for each at 20% loss, which no code can beat. |
| A fountain code | It wins only on a LAN, about 1.4 broadcasts a piece against 3.4 for 57 hosts. A symbol that a host has made cannot be signed, so one false symbol spoils the item and names nobody. |
| **A signature on each piece** | 6% more bytes. A tree of hashes would cost more for each piece, or a round trip. |
| **Relays download what they are asked for** | No parent can starve a child, and relays need no catalogue. |
| Pass it down the relays' tree | It spares the queriers 3,000 downloads, and needs a second transfer protocol. |
| **A segment elects its source** | A host that returns is served by a neighbour, and one HTTPS download serves a segment. |
| The relay names the source | It does neither, and a hostile relay names a dead host. |
| **HTTPS at a time that is fixed in advance** | A relay cannot put it off by trickling. |
| HTTPS as soon as a question names the list | Every host that is merely queued would then fill its uplink a second time. |

## The rate

One store in virtual time, with 3 Mbit/s down, the uneven profile's outages, 33 copies of 190 kB, and two questions a second, which take 102 kB/s. Without content their median wait was 540 ms. One seed each.

| Fall | Judged over | Pause of 100 ms at | All had it in | Content, kB/s | Median wait |
|--:|--:|---|--:|--:|--:|
| 30% | 200 ms | every order | 155 s | 60 | 600 ms |
| **30%** | **200 ms** | **a first order** | **62 s** | **143** | **600 ms** |
| 30% | 200 ms | none | 76 s | 121 | 600 ms |
| 15% | 200 ms | a first order | 58 s | 152 | 580 ms |
| 20% | 400 ms | every order | 60 s | 153 | 620 ms |
| 20% | 400 ms | a first order | 39 s | 231 | 780 ms |
| 20% | 400 ms | none | 38 s | 232 | 820 ms |
| 30% | 600 ms | a first order | 41 s | 214 | 780 ms |

The first row was the first guess. Each sweep's burst read as a queue, and the rate never recovered between two. A fall of 15% was chosen next, and the runs at 400,000 had it. But in a store of 100 it slowed questions from 705 to 849 ms, which is just over a fifth.

**A store of 600 on that link did not finish in 250 s,** with any of four settings, and its questions slowed from 1.16 s to between 1.44 and 1.66 s. It was the whole fleet, so it also gave every witness. The cause was not traced.

## At 400,000

[docs/content.md](../docs/content.md#how-long-it-takes) has the command. Times are from the start of the PUT.

| Seed | Item | 50% | 90% | 99% | At the end | Verified meanwhile | Median wait |
|--:|---|--:|--:|--:|---|--:|--:|
| 1 | none | | | | | 40 of 40 | 2.96 s |
| 1 | 10,000 | 14.4 s | 20.4 s | 42.4 s | 99.84% at 80 s | 46 of 85 | 2.94 s |
| 1 | indicator | 39.5 s | 72.9 s | | 94.55% at 80 s | 2 of 160 | 1.00 s |
| 1 | that, still spreading | | | | | 0 of 20 | 3.49 s |
| 1 | 100,000 | 113.9 s | | | 89.82% at 190 s | 0 of 380 | 0.72 s |
| 2 | none | | | | | 30 of 30 | 3.15 s |
| 2 | 10,000 | 7.2 s | 10.9 s | | 98.79% at 25 s | 32 of 51 | 3.21 s |
| 2 | 10,000 | 7.6 s | 10.8 s | | 98.30% at 25 s | 39 of 50 | 3.05 s |

Every target was missed. The short medians are probably refusals, but the statuses were not recorded. Seed 1 used 27 of the 32 cores on average, at a load average of 490. Answers already took 3 s before anything was published, so the machine had little to spare.

The wrong guess was that only uplinks are scarce. No profile was taken, so these are suspects:

- In the lab, 360,000 hosts each hear up to 50 broadcasts a second on the shared cores. A real fleet would not feel that. Broadcasts do not yield to sweeps.
- Relays wake for each request and every 20 ms, and all 3,000 share those cores.
- A rate that starts under overload takes the queue for distance.
- Hosts repeated their requests at fixed pauses, however slow the relays were. And a segment whose source got nothing chose one more every turn, which a test of the first fault showed. Both now back off. That came after this run, and has not been measured at full size.

## To try next

- Repeat the run at 30 questions a minute, with a profile, and put content in the simulator, where hosts do not share cores.
- A window in place of the rate. It would stop by itself during a sweep's burst, and need not recover afterwards.
- Let the sweeper's hint slow all content while the fleet is behind.
- Send only the difference between two versions of a list.
