# A notice in one datagram

**An agent that stops now gives notice in one datagram, a *farewell*, which a querier saves as the same notice and then acknowledges.** HTTPS remains for every case that needs judging. No rule of a sweep changed.

## The problem

When 120,000 of 400,000 hosts stopped in one instant, [answers were `suspect` for 40 s](bugs/r3-j28-hosts-switch-off-together.md).

| Where the time goes | |
|---|---|
| The lab | It gave 256 notices at a time, and each waits up to 100 ms for its batch. That allows about 3,000 a second, which is the 40 s. |
| TLS, a challenge and a signature | A notice costs the queriers 0.8 ms [at best](notices.md#measured), so 96 CPU-seconds in all. Sweeps wait 1.6 s for a silent store. To finish in one second would take 96 idle cores. |
| Admission | A querier holds 4,096 members' connections, and 4,096 waiting notices. Its share would be 24,000. |
| The ledger | An entry takes about 30 bytes with its run and turn, so eight full rows hold them all. That is not the limit. |

So the lab's figure flattered us. It retries for 20 s, on shared connections. A real agent gives up after 3 s, in which about 12,000 notices were saved at the best measured rate. By that reckoning, the other hosts would have stayed unheard all night.

## Options

Only the last was built. The figures above are from reading the code, and from earlier runs.

| Option | Why not |
|---|---|
| Larger batches, and more connections | The 96 CPU-seconds stay. |
| Go on answering until a querier has room | A shutdown allows 3 s. |
| One notice for a store | One host would speak for the others. |
| A datagram on which the sweeper excuses a host in memory, until its notice comes | Most of those notices never come. It would also be a second channel [beside the ledger](what-a-sweeper-must-know.md), which a takeover loses. |
| A datagram to every querier, with no reply | Five times the entries, and the agent must still call over HTTPS. |
| **A datagram that is saved, and acknowledged** | Chosen. |

## The rules

1. A farewell is a datagram of kind 12, under the host's key for the direct path. It has the next serial, the run, and the run's last turn. The reply is the same message as kind 13. Older programs drop both.
2. An agent sends two copies to one querier, and after 350 ms to the next, four times at most. It tries only queriers that answer its knocks. With no reply it uses HTTPS for the rest of its 3 s.
3. It uses HTTPS at once if it lacks leave, has met a twin, or has another key.
4. Every 100 ms a querier syncs, and saves each farewell whose serial is next, whose run has leave, and whose turn is no earlier than the saved one. It saves none for a host whose last notice is older than a restore, since that takes serials back.

Relays lack the key, and a recording is useless once any later notice is saved.

## Measured

All runs on real sockets had 20% loss, five queriers and a build for tests, on seven cores of a machine whose load average was about 100. Each is one run. **Questions have not been asked through a closing at 400,000 hosts.** `scripts/a-day` has that scene, as `instant`.

In a lab of 125,000 hosts, with no questions, 120,000 stopped together. **119,991 farewells were saved and acknowledged within 1.6 s,** and the other nine hosts used HTTPS. The queriers took 5.8 CPU-seconds in the 4.1 s of the whole command, in which they would have taken 3.8 when idle.

Then three stores in ten of an uneven fleet closed in one instant, at 300 questions a minute. No answer was wrong.

| Hosts | Seed | Scene | Verified |
|--:|---|---|--:|
| 30,000 | 2032143011 | Off, with the direct path blocked, and so over HTTPS | 40 of 50 |
| 30,000 | 3578831313 | Before | 39 of 40 |
| | | Off, twice | 59 of 60, and 60 of 60 |
| | | On, twice | **64 of 86, and 57 of 89** |
| 30,000 | 3601388428 | Off | 50 of 50 |
| 10,000 | 2340771751 | Off, and on | 50 of 50, and 79 of 79 |
| | | Off, while relays hide 20.9% | none, and all 50 `suspect` |

The misses before and during that first closing were both `suspect` for lack of a witness, and were not traced. Of those while hosts switched on, 52 were refused as overloaded and two were `incomplete`. The smaller fleet had none, so seven cores may have been too few, which is not shown.

On virtual time, with 2,000 hosts on three seeds, 75 of 75 answers were verified through a closing, and 75 of 75 were `suspect` with a fifth hidden. A delay of 400 ms stands in for the ledger there.

## Limits

- Agents of 0.2.1, and hosts whose direct path is blocked, give notice as before.
- A farewell has no challenge. Someone who holds one back, and blocks that host's HTTPS too, can deliver it later, until the host's next notice. Its lease then begins later. The host did stop, and is in the interval either way.
- It shows no secrets, so a run that was heard without leave stays in doubt until the host's next start.
- Two copies take about 130 bytes on the wire. So 133 hosts need 0.14 s of an uplink of 1 Mbit/s, and 3,000 would need 3 s, which is too long. The lab's farewells skip the stores' queues, so that was not measured.
- Switching on is unchanged: each new run must be judged, over HTTPS.
