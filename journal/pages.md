# Sweeps of hundreds of questions, in pages

A sweep carries up to 255 queries. Text that does not fit its datagram travels as pages of a fountain code, and the signed sweep has its digest. [protocol.md](../docs/protocol.md#pages) has the rules.
**A volley of long questions now fits one sweep, but large stores on narrow lines cannot take its text in time.** See [The floor](#the-floor). [Briefs](briefs.md) later cut that text to a quarter.

Figures are single runs of the simulator unless they say otherwise. A *volley* is 20 questions with ten SHA-256 hashes each:

    tallyproof-lab simulate --agents 20000 --seed 1 --profile uneven --matches 0,8 --rate 120 --volley 20 --hashes 10 --questions 60

## The problem

A sweep held 64 queries in 928 bytes, so a volley needed ten sweeps or more. At 400,000 hosts a sweep costs 11 CPU-seconds, and a further query in it 0.4. Of a volley, 0 or 1 of 20 were verified.

## Carrying the text

| Option | |
|---|---|
| Each page in three copies | Not built. Six pages take 18 datagrams, and 5% of hosts still lack one. |
| Send each page once, and ask for the missing ones by number | Not built. At 20% loss, 74% of hosts need a second round trip, and 22% a third. |
| Reed-Solomon | Not built. A code of fixed length needs the senders to agree on who sends which page, and there are up to five. |
| **RaptorQ, from the `raptorq` crate** | Any six pages nearly always do. Nine reach 91% of hosts at the first try, and eleven 99%. Each sender draws its own numbers, and a host that is short says only how many it lacks. |
| A signature or a Merkle path on each page | Not built. It takes 64 to 100 bytes a page. Trying each link's pages apart, once the whole has failed its digest, gives the same isolation. |

The chances in that table are calculated. Runs of 32 hex digits travel as bytes, so 180 hashes take under 33 bytes each, with their questions.

A relay passes nothing on until it has the whole text. So every open sweep can be read, and orders, jobs and witnesses know nothing of pages.

## Who sends to a host

The first design had every relay send the whole text with its first request. A DSL store of 900 seats, with 101 hosts that needed it over the uplink, was sent 2.5 MB of pages, where 0.7 MB would do.

| Change | Bytes a host a question, seed 1 |
|---|--:|
| Every relay sends the text unasked | 127 |
| Only the primary does. A host asks one relay at a time for the rest | 113 |
| And the copies of a host's reply are served once | **100** |
| The same, but a host asks every relay | 105, with a tenth of the questions refused |
| The same volley with no hashes | 30 |

The rows also differ by other changes of that hour, to the queue and the closing rule. Other variants moved nothing by more than the seeds differ: fewer spare pages, no unasked text to the last few hosts, and halving or doubling the times.
Letting other sweeps' requests go ahead of pages took about 0.2 s off the two questions that follow a volley, on three seeds. But the volley left more hosts unheard on each, and two answers were `suspect`, so it was dropped.

## The floor

A tenth of the lab's hosts are on no LAN, and each needs all 6.7 KB. With the loss, that is 22 ms of a DSL line. So a store of 900 hosts needs 2.1 s for pages alone, and one of 1,500 cannot finish. We took about 3.3 s for the first.

| | Median | Unheard in 10,000 | On DSL |
|---|--:|--:|--:|
| No hashes, seeds 1 and 2 | 1.61 s, 1.62 s | 0.0, 0.4 | 0, 2 |
| A volley, seeds 1 and 2 | 2.74 s, 3.20 s | 8.7, 24.0 | 34, 114 |
| 40,000 hosts, seed 3 | 3.02 s | 0.1 | 0.6 |
| 150,000 hosts, seed 3 | 3.54 s | 7.7 | 36 |
| The same with a later closing rule, and the text sent again to far hosts | 3.74 s | 3.9 | 18 |
| 20,000 hosts on even links that lose in bursts of 200 ms | 1.76 s | 0.0 | |

On real sockets at 400,000 hosts, within an incident's load, 18 of a volley's 20 were verified, in a median of 4.1 s. Its sweep closed with 190 hosts pending, or about 5 in 10,000.

**So a volley misses the target of 1 in 10,000 wherever the fleet has such a store.** Its answers list those hosts as unheard, and none was wrong. Ten plain sweeps would send the same bytes.

Only fewer bytes would help. A host needs a hash only to compare it, so eight bytes of each would do, and a volley would take two pages. Three ways were worked out on paper, and none was built, since each gives up a promise or the gain.

| Way | Bytes, of 6,700 | What it costs |
|---|--:|---|
| A host that holds a string with such a start asks for the whole text | 1,300 | Verdicts stay exact, but its relays see who asks, and can hide just those hosts before the receipts are in. |
| It says "cannot tell" in its receipt, and is asked again | 1,300 | No leak, but every true match takes a further round, and thousands take a second sweep. Witnesses need the whole text too. |
| Keyed fingerprints of 8 bytes stand for the hashes, and witnesses seal those | 2,100 | A dishonest querier could find a collision with one of a million hashes in the fleet in 2⁴⁴ tries, and so get true signatures on a false claim. At 12 bytes, half of the gain is gone. |

A [list](lists.md) reaches hosts ahead of the question, and has none of these costs.

## Hundreds of queries

Verdicts beyond 64 follow a receipt's fingerprints as more words, so tags, aggregates and collectors needed no new format. At 255 queries an aggregate holds 16 hosts, and a segment gets a collector for each 16.

In a small fleet every host testifies in many queries. With 24 hosts and 255 queries, witnesses did not all arrive, since each repeat had a host send them all again. A repeat now says which have come, and in a paged sweep twelve share a datagram.

| 40,000 hosts, seed 3, no matches | Median | Bytes a host a question | Into the sweeper, for each |
|---|--:|--:|--:|
| 30 at once | 2.04 s | 24 | 192 kB |
| 120 at once | 2.62 s | 11 | 163 kB |

On real sockets at 400,000 hosts, a sweep of 115 was verified in full by 3.8 s. One machine that plays every host needs about 91 CPU-seconds for 200.
At 6,000 uneven hosts, two volleys of 200, a quarter with 600 matches, gave 254 verified, 140 refused and 6 `suspect`. Witnesses probably fill the narrow uplinks there, which was not traced.

Standing texts for monitors were not built. Five hundred monitors every three minutes add about three questions to a sweep, or under 100 bytes.

## Older agents

An agent of 0.2.1 that ignored a paged sweep would look hidden, and its relays would be blamed. So to such an agent the sweep is one question that does not compile, and it returns a receipt.
Newer agents set one bit above their verdicts, under the tag. That tells the two apart in a paged sweep, and makes every plain sweep a census, for one bit a host. Versions from check-ins would have needed the ledger, and a relay could lie about hellos.

A plain sweep of exactly 64 queries has no room for the bit, and teaches nothing. An old host that comes back fails one paged sweep, and the next are plain if there are enough like it.

## What the lab shares

Agents in one process decode a text once, as they compile it once. Each must still have received enough pages, and those are compared with the text. That skips the one try in 100 or so that fails with no page to spare.
A MAC over each page on a LAN took 17 µs a host, so pages there follow the MAC, as sweeps do. A device on the segment could then spoil them, and its hosts would be asked over the uplink.

Each page is a packet of its own to the kernel, while copies share one. A volley adds about 50,000 for every 20,000 hosts. Sending a host's pages as one packet was not tried.
