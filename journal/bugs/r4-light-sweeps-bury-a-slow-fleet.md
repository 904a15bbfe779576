# Light sweeps bury a slow fleet before any reply can show it

**State:** open

**Found by** the tests of [the collapse](01-collapse.md).

**How it shows.** 1,500 hosts share a processor that needs 0.7 ms for each copy of a request, and get 17 questions a second. Within two seconds they are 6 to 9 s behind. On some seeds nearly nothing is answered in the 18 s that follow, and over half of the refusals come late.

**Cause.** A light sweep holds up the next only until its receipts have come, which are a small part of its work. A lone query's witnesses are asked for by every relay, in three copies, and repeated: two such sweeps sent 34 copies of a request for each witness. Four sweeps begin before the first witness is late. The window on witnesses does not bind, since it counts witnesses and not requests, and trusts a prompt fleet with 4,800.
Afterwards sweeps are narrowed to four or six queries, which waste most of the fleet's time, and widen slowly.

**What was tried.** None of these was kept.

| Change | Seeds | Verified, of 300 | Most behind | Why not |
|---|--:|--:|--:|---|
| None | 4 | 9 to 24 | 6.6 to 8.7 s | |
| Relays send one copy to a store that is 0.9 s behind | 4 | 16 to 27 | 6.5 to 8.5 s | The backlog is sent before that shows. |
| A third sweep waits up to 1.9 s while two lack most of their witnesses | 4 | 35 to 54 | 5.2 to 5.6 s | A fleet that is only slow had a question refused, and three other tests failed with it or its variant for lone queries. |
| The same for lone queries, up to 1 s (A) | 8 | 4 to 54 | 5.3 to 7.4 s | Two seeds still failed. |
| No sweep is narrowed below eight queries (B) | 27 | 4 to 55 | 6.3 to 9.2 s | Three seeds still failed. |
| A and B | 27 | 9 to 65 | 5.3 to 7.4 s | Two seeds still failed. The scoreboard's `load/far-too-much-at-once` verified 11.2%, against 11.3%. |
| A and B, and one copy of each request for a witness while its store is silent or 0.3 s behind | 8 | 36 to 74 | 4.1 to 5.7 s | Two tests of narrow links failed, one of them for unheard hosts. It is the one to go on with. |

[Dropping the work of ended sweeps](r4-ended-sweeps-were-served.md) cannot help here, since the test's processor charges for a request whatever becomes of it.

`nor_has_a_larger_fleet_that_stays_slow` pulls the other way. Its two refused questions wait 1.3 s or more behind sweeps that have heard almost nobody, and then lack the 3 s that such a fleet needs. Starting them sooner, by the age of the silent sweep, had three refused.

**Test.** `so_are_those_of_a_fleet_that_is_three_times_slower_still` in `crates/protocol/tests/fleet/overload.rs`, and `nor_has_a_larger_fleet_that_stays_slow` in `modest_load.rs`, are expected to fail.
