# The lead goes where the links are, and questions follow it

Every querier pings the top relays, and the leader gives way to one that has a route to more stores. A question whose leader is lost, or gives way, is asked of the next,
so one querier sweeps even just after a failure.

## The problem

[The audit](audit.md#earlier-audits) found answers that were due and were not verified. A leader that reached one top relay of six went on sweeping for all. A leader that lost the relays
spoiled what it was collecting. And when a leader died, the four others all swept at once, which on a busy machine left answers `suspect` for seconds.

## Who should sweep

Only the last of these was built, so the others have reasons and no figures.

| Option | |
|---|---|
| Sweep again elsewhere after a `suspect` answer | It multiplies the work just when the fleet is hurt, and gives relays that hide a second try. |
| A querier with better links sweeps for itself | Four sweep for as long as the leader's links are bad, or relays make them look so. |
| The leader names a sweeper | A second role, which needs its own way to notice a death. |
| **The leader hands over** | Raft has it already, and "the leader sweeps" stays true. Whatever relays do, there is one leader. |

**Reach is counted in stores, and not in relays.** One hostile relay could otherwise move the lead for ever, by ignoring whoever has it. As it is, that takes every top relay
above some store, and those could cut it off anyway. Even they get one handover in 3 s. A pong counts only with the link's MAC and a number that is new.

**Relays must not gain by a question being asked twice.** The first asking is never saved, but it has shown them who testifies. So its evidence goes with the question
to the next leader, which notices if those hosts fall silent.

The pings also keep a first trip away from dead top relays, so a new leader need not lose a trip to find them. They cost each querier 20 datagrams a second for each top relay, and as many back.

## Where the time goes when the leader is killed

    tallyproof-lab bench --burst 2 --burst-every-s 2 --duration-s 8 --kill-querier --faults-at 0.544

This kills the leader about 0.4 s into two questions, at Larkspur. The commits took turns, three times each, on a 32-core machine that ran nothing else. All 48 answers were verified.

| | Before (`a1c42e5`) | After |
|---|--:|--:|
| Electing a leader, once the death was noticed | 15 to 18 ms | 14 to 19 ms |
| Queriers that swept | 2 | 1 |
| The first trip after it | 1.08 s | 0.47 to 0.51 s |
| Receipts that it lacked | 17,673 to 33,233 | 192 to 724 |
| Later trips | 0.5 to 0.8 s | 0.19 to 0.28 s |
| Saving | 4 to 14 ms | 2 to 4 ms |
| **The slower of the two questions** | 2.10, 2.29, 2.22 s | **1.21, 1.17, 1.08 s** |
| The slower of the next two | 3.24, 1.07, 1.18 s | 0.69, 0.77, 0.81 s |

The election was never the cost. Two sweeps at once were. What is left is the time already spent, and one sweep that is about 0.1 s slower than a trained one, since it starts
with a spread of 80 ms where this machine wants 160. The new leader's pacer still starts from nothing, which matters more [on slow machines](many-machines.md), and was not measured there.

## A burst, with the leader and two top relays killed

It happened in five scenes of five, with 15,000 agents and a load average of 45 to 58. The log of trips shows three causes.

1. Four queriers swept, and each sent a quarter of its first trip to the dead relays. That is mended.
2. A leader whose receipts were only queued took itself for cut off, and handed its questions back, some with 0.3 s left. Those had no count. Nothing is handed back now.
3. **Queued witnesses are taken for bursty loss,** and requested again every 60 ms, over every route, with no backoff. One batch requested 552 of them in each of at least ten trips.
   In a test of a stall, a new querier sent one request 44 times, and a trained one 14. [That is now 12](congestion.md#what-is-still-wrong).

## The call that failed once

`a_call_fails_when_the_leader_dies_and_the_next_reaches_its_successor` failed in 11 runs of 150, with 22 at a time and 20 busy loops on two cores. A starved leader's lease lapses
for a moment. Seven times it then refused a call, though its followers still followed it. Four times the caller gave up, without waiting to see if the call's own connection was alive.
No call's safety rests on who leads, so now none is refused for that, and one ends only when its connection is silent too.

## Three queriers up, one of them restarted

Not changed. Say A and B are up, D and E are out of reach, and C has restarted. C may have saved an answer with D and E, and then been put back to an earlier snapshot. Every byte
that A, B and C hold is the same as if nothing had happened, a mark of a clean stop included. See [recovery.md](recovery.md#what-it-costs).

## Wrong guesses

- *A sweep that asks again and hears nobody is cut off.* With a round trip of 0.6 s that was true of every sweep, for a moment. It must now last a second.
- *The first test of losing the relays in mid-sweep would fail on the old code.* It passed, because its slow links set off that same rule.
