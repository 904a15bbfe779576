# A flood of questions cost the queriers their majority

**State:** fixed

**Found by** a model profiling the sweeper with `perf`, under `bench --distinct --rate 13000` on 12,000 hosts and four cores.

**How it showed.** 4 of 3,250 questions were verified. 2,015 were refused because their querier was "out of touch with the others", and 687 because the sweeper was lost.

**Cause.** A forwarded question holds a connection to the sweeper, and every sweep's question made another call to the leader. Only 64 and 16 idle connections were kept, so a burst opened hundreds. rustls prefers P-384, which takes about 2 ms at each end.
Those handshakes were four fifths of the work of the two threads that also run Raft. Calls then timed out, which closes their connections, and so caused more.

**Fix.** Queriers use X25519 among themselves, as they already did with clients. Every release accepts it. Beyond eight at once, syncs share a call to the leader that began after they did. 256 idle connections are kept for calls, and 64 for the ledger.

**Measured** on 12,000 uneven hosts and four shared cores, which the fleet's own work overloads. One run each, on seed 21, with the admission rules of before.

| | Before | After |
|---|---|---|
| The first 200 at once | 3 verified. 197 were refused because the sweeper was lost. | 135 verified, and 65 refused as overload |
| Then 13,000 a minute, of 2,166 | 249 verified. Half of the refusals came within 0.07 s. | 179 verified, and 0.05 s |

So the collapse does not come in every flood, and the fix adds no capacity. The later build also has unrelated changes.

**Test.** `a_burst_shares_a_few_calls_and_none_gets_an_index_from_before_it_asked` in `crates/ledger/src/barriers.rs`. No test measures the handshakes.

**Cost.** A sync that finds eight others under way may take two round trips, and not one.
