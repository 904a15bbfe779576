# Hosts give their receipts from a brief

A *volley* is 20 questions with ten SHA-256 hashes each. Its text is 6.7 KB, and each host on no LAN needed all of it over its store's uplink. So its sweep [always ran to the deadline](pages.md#the-floor) in a large fleet.
Hosts now get 1.8 KB, with keyed fingerprints in place of the hashes, and only witnesses get the hashes. [protocol.md](../docs/protocol.md#briefs) has the rules.

**At 400,000 hosts a volley now takes 2.8 to 3.7 s in the simulator, so it still misses a p99 of 3.0 s.** It leaves almost no host unheard there. On one machine that plays every host it gains less. See [what is left](#what-is-left).

    tallyproof-lab simulate --agents 100000 --seed 1 --profile uneven --matches 0,8 --rate 240 --volley 20 --hashes 10 --questions 120

## What could be gained

These runs came first, on 0.3.0, with 100,000 hosts, seed 1 and three volleys.

| Hashes a question | Pages | Median | Worst | Bytes a host a question |
|---|--:|--:|--:|--:|
| 10 | 6 | 3.74 s | 3.90 s | 89 |
| 2, about as long as a brief | 2 | 2.66 s | 3.32 s | 44 |
| 0 | 0 | 2.18 s | 2.27 s | 25 |

So the text was the cause, and not the witnesses of 20 queries. In traces no query waited for its turn.

## The options

| Option | Why not, or why |
|---|---|
| The three in [pages.md](pages.md#the-floor) | Each shows relays who matches, needs a further round, or weakens a signature. |
| Fingerprints of 4 bytes, so that a volley fits one datagram | With a million different hashes in the fleet, one question in 400 would match falsely. At 8 bytes it is one in 2·10¹². |
| Unkeyed starts of the hashes | Whoever knows a hash could make a text that passes for it. Under a negation that is a false no. |
| **Keyed fingerprints for receipts, and the hashes for witnesses** | Every witness is sent them, whatever its verdict, so relays learn nothing new. Evidence is unchanged. |

A dishonest querier chooses the key, and so can make fingerprints collide. A host therefore keeps the hashes that it took fingerprints for, and signs only if the whole question has those very hashes. It also checks for itself that each fingerprint is only tested for equality.
Evaluating the whole question again would do too, but the host would have to keep its facts and lists as they were.

**Equality has many spellings,** and a second set of rules for fingerprints would have drifted from the first. So a host puts the hash back from its own text just before it compares, and the usual rules decide.
That cannot work for a process's name that Linux cut to 15 bytes, which equals a hash that starts so. Such comparisons travel whole, as do those with versions. A later change had osquery's numbers equal texts of digits, which made one more exception, found only by reading it.

## Older agents and relays

The text for relays is the whole one with the brief after it. The whole one has its hashes uncompressed, so a relay can cut a query's out of the ciphertext, and no third copy is needed.
A node of 0.3.0 reads that as it always has. So nobody fails for being old, and the census by check-ins decides only whether a brief pays. The cost is 8 pages between relays, where there were 6.

A host that has only the brief cannot testify through a relay of 0.3.0. That needs agents to be upgraded before relays, and the path with no relay covers it.

The least fleet, of 10,000 hosts, is calculated and not measured: below it, the witnesses' hashes cost about what the hosts on no LAN save.

## Who sends how many pages

With the brief alone, a host that had lost a page still had to ask, which takes four datagrams in a row. Cells give each volley's slowest answer, in seconds.

| 100,000 hosts | Seed 1 | Seed 2 | Bytes |
|---|---|---|--:|
| The brief alone | 2.8, 2.8, 2.7, 2.2, 2.3, 3.9 | 3.3, 2.8, 3.3, 3.3, 2.8, 2.4 | 42 |
| Pages with each repeat, a round trip apart | 2.7, 2.7, 2.6, 2.7, 2.3, 3.9 | 3.3, 2.7, 3.0, 3.1, 2.1, 2.3 | 47 |
| Half a round trip apart, and a further spare page on narrow links | 2.5, 2.8, 2.6, 2.8, 2.5, 2.6 | 2.7, 2.2, 2.6, 2.4, 2.3, 2.5 | 48 |

| 400,000 hosts | Seed | Volleys | Bytes |
|---|--:|---|--:|
| The brief alone | 1 | 3.3, 3.3, 3.3 | 41 |
| The last row above | 1 | 3.2, 3.5, 3.0 | 46 |
| The same with one spare page on all near links | 1 | 3.0, 3.2, 2.9 | 41 |
| That, with no pages in a narrow link's repeats | 1 | 3.4, 3.2, 2.8 | 41 |
| One spare page again | 2 | 3.3, 3.1, 3.2 | 40 |
| **And a helping relay starts with one page, and LANs get one spare** | 2 | 3.3, 2.9, 2.8 | 39 |

What was best at 100,000 hosts was worse at 400,000, whose largest stores are short of bytes. The rows differ by little more than volleys do. The LANs' change saved 14% of their datagrams.
The rules apply only to briefs. On other short texts they were not measured, and moved the timing of a test with 255 queries, which is refused on 2 of 12 other draws even without them.

## As it was merged

These seeds were not used for tuning. The runs also have that day's other changes to scheduling and to large stores.

| 400,000 hosts | Seed | Volleys | Unheard in 10,000 | On the worst class | Bytes |
|---|--:|---|--:|--:|--:|
| 0.3.0 | 3 | 3.7, 3.9, 3.9 | 1.41 | 16.7 | 79 |
| Briefs | 3 | 3.6, 3.1, 3.2 | 0 | 0 | 39 |
| Briefs | 4 | 3.7, 3.7, 3.3 | 0.01 | 0.04 | 40 |

On seed 2 one answer of 60 was `suspect`. We took that for a bug in the witnesses, but a match had crashed between its receipt and its witness, and stayed down in a run with no hashes too.
On real sockets, among 10,200 simulated hosts, a real agent of 0.3.0 and a new one both testified in 80 of 80 exact answers.

## On real sockets

At 400,000 hosts on one machine, in an incident's load, 90% of the hosts were heard after 1.4 to 2.0 s, where it was 2.4 to 2.8 s. But 400 to 850 were still missing at the close, which is no better than before.
That machine is short of CPU. With 30,000 hosts, in three volleys each:

| 20 questions | Agents' CPU-seconds | Relays' | Packets |
|---|--:|--:|--:|
| With no hashes | 1.3 to 1.4 | 1.3 to 1.4 | 87,000 |
| With ten each | 2.1 to 2.5 | 1.7 to 2.1 | 125,000 to 141,000 |
| The same, after the change below | 1.7 | 1.5 to 1.8 | 119,000 to 126,000 |

The largest part of the difference, over a quarter, was comparing each of a host's signatures with ten hashes. A search of a list now skips a hash that is longer than the text. The machine was quieter for the last row, when agents took 1.2 to 1.3 with no hashes. The rest is spread over pages, their MACs and allocation.

## What is left

- **Relays overfill a DSL line.** In a traced store of 900 hosts they offered about 900 KB, where 350 KB would do. Small sweeps had taught them rates of 4 to 7 Mbit/s for a line of 3, and the helpers joined after 0.3 s.
- **One dead host in a late part is waited for until 3.3 s.** Most of the worst volleys end there.
- **Hosts that waited for pages pass for very slow.** If one of them dies, small counts wait for it until the deadline. That is the 3.9 s above.
- Hashes in upper case travel whole, since the whole text keeps only lower case as bytes.
