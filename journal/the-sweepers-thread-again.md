# The sweeper's thread, again

**The protocol's thread takes 11 to 15% less CPU at 48,000 hosts.** That is far from what a million hosts need, and that size was not run. The larger find was beside the thread: [a burst of questions stormed the other queriers](bugs/r4-flood-cost-the-majority.md).

## Where its time went

Calls to the sweeper were recorded in the simulator and replayed, as [before](the-sweepers-thread.md#how-it-was-measured), for 400,000 uneven hosts. The patch needed two hunks moved, and `set_runs` recorded too. The machine was full of other work, and one program's times moved by up to 40%, so read the shares.

| Share of the thread | 120 a minute, seed 9 | 2,000 a minute, seed 7 | A volley of 110 and 45 s after, seed 8 |
|---|--:|--:|--:|
| Opening receipts, or waiting for that | 35% | 10% | 14% |
| Taking them into flows and samples | 3% | 8% | 8% |
| Reviews and orders | 22% | 23% | 16% |
| The path with no relay, mostly its reviews | 19% | 17% | 9% |
| Reading datagrams, with knocks | 14% | 23% | 31% |
| Checking witnesses | 2% | 6% | 4% |
| Closing late records | | | 7% |
| Seconds in all, and sweeps | 2.8, 4 | 4.6, 6 | 4.4, 4 |

The replay has one thread, so its first row overstates the wait, which a real querier divides among several. No line of code has over 3% of the second column, and most of the top ones wait for memory.
At 2,000 a minute an answer takes about 1 ms of the thread. It then takes 15 to 22 ms on another, and its ranks and signatures 25 to 30 ms on others.

## What was changed

| Change | By itself |
|---|---|
| 1. Late records order their hosts by a bitmap, and skip parts with no news | From 7% of the volley's trace to about 2%. All 110 close in one wake, which stalled the thread for 0.3 s. |
| 2. Receipts are opened without copying each ciphertext, and the roll is updated in place | With 1 and 3, the whole thread took 7 to 21% less at 120 a minute, and from 4% more to 5% less at 2,000. Four runs each, side by side. |
| 3. The direct path's state for each part lies side by side | From 17.3% to 15.7%, in one profile each. |
| 4. A narrow sweep's receipts are opened in the background too, from 512 hosts a tick | Not measured alone. The thread no longer waits for other threads to get a core, and the bulk is taken in one tick later. |
| 5. A review is followed by a rest of ten times its wake's length, up to 40 ms | Not measured alone. It does nothing on virtual time, or where a wake takes under 0.8 ms. |

With 1 to 3 the replay sends and answers exactly the same bytes. With 4 and 5 it draws other random numbers, and no longer fits its replies. So all five were measured together on real sockets, with 48,000 uneven hosts on four cores, `sweep_threads = 6` and seed 32. One run each, of 20 s. The later build also has a change to how stores are polled.

| | The thread's CPU-seconds | Median wait, s | p99, s |
|---|--:|--:|--:|
| 120 a minute | 4.3, then 3.8 | 2.34, then 2.42 | 3.68, then 3.26 |
| 300 a minute | 5.3, then 4.5 | 2.64, then 2.72 | 3.89, then 3.94 |

Every answer was verified. The waits are the same within their noise, since the relays and agents filled those cores.

## Refusals

A refused question is compiled and scoped before the protocol is asked. In a flood that was a small part of the sweeper's work, beside TLS and HTTP, so no gate was put before it. One would have to repeat the rules of admission, and let lookups through.
Only a scope that reads every host's name is costly. Those waited for up to half of their time before they were refused. Now the first slice of each gives an estimate, and one that has too much ahead of it is refused then.

With 8,000 hosts on four shared cores, half of the refusals at 13,000 a minute came within 0.03 s, but a tenth took over 1.6 s. Of 200 at once, half took over 3.2 s: they were admitted, and then did not fit. So 0.3 s was missed there, on cores that the fleet overloaded.

## Progress

Every question of `tallyproof ask` had its querier call the sweeper twelve times a second. In one volley of 200 with `bench --failover`, on those cores, 8 were verified and the sweeper was lost. Now a querier reads all questions' progress in one call, at most every 40 ms.
The queriers' CPU went from 0.06 to 0.05 s a question. But the collapse did not come again without the change, and no more were verified with it: 124 and 54 before, and 79 and 77 after. While the sweeper runs an earlier release, the other queriers show no progress.

## Wrong guesses, and what is left

- **That refusals are costly for their compiling.** It was the connections.
- **That a volley's answers wait for each other's signing.** They are signed side by side. The thread gives 16 at each tick, which already keeps it busy for most of one.
- **That a cheaper receipt would halve the opening.** Half of what is left is SipHash, and much of the rest waits for the hosts' keys.

The rest is flat. A large gain needs fewer copies of each receipt, or the flows divided among threads. Other allocators and huge pages were not tried, since one program plays every role, and thousands of relays would pay for them in memory.
