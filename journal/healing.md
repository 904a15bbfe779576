# Healing the overlay

The queriers go round relays that stay down by skipping their hops. No relay is promoted, and none is given a store that was not below it already. [docs/healing.md](../docs/healing.md) has the rules.

## The problem

The six top relays of 150 were killed. No answer had a count for 285 s, until an operator had removed each. The reason told the analyst to confirm the stores' outages, which could not help. Honest relays were then named for 25 s.
Nothing kept the top relays, or a store's three, from sharing a data centre.

## Where the new path goes

These were weighed on paper. Only the last was built.

| Option | Why not |
|---|---|
| Remove a dead relay automatically, and lay the paths again | A hostile relay floods each successor until the choice falls on an accomplice, and keeps that place. |
| Promote lower relays to the top for a while | The same, for as long as the flood lasts. Each must also fetch the keys of half the fleet, and each child must hear of it with no parent to tell it. |
| Give every store fixed stand-ins, by a hash | It cannot be steered, but a hostile stand-in still gains a store by silencing its relays. |
| Keep spare top relays | Idle machines, which can die with the others. |
| **Skip the dead hop** | A relay reports to the queriers, and a store to a relay above its own. |

With the last, every relay's `agents_below` and `relays_below` are the same whatever is silenced, which `registry/tests/healing.rs` checks. A relay needs no news, since it already shares a key with the queriers.
The price is that the top layer no longer shields the queriers while it is dead, or packs their datagrams. And a store whose higher relays are dead too has only the path with no relay.

Paths are added below two working ones, and not at none. Otherwise a dropper could silence its two neighbours and own all below it. They are not added at the first loss, since a dead zone would then send every host in the fleet to the queriers for news.
For the same reason, a host of a large fleet that still has two relays now waits for its routine check-in. Before, one dead relay made it check in, again and again.

## Whose word it takes

A querier that is cut off from the top relays sees just what it would see if they were dead. Hearing the lower relays, and having a majority in the ledger, does not tell the two apart. So every querier pings the relays in question, and any that hears one has a veto. That costs 1.5 s.
A relay can use the veto by answering one follower alone, but it could as well answer all and drop.

## Zones

Strictly different zones would give a third of all paths to one relay that claimed a zone of its own. So a zone is allowed about its share of a child's paths, and at most all but one.
Zones and extra paths are extensions of the registry's bytes, so earlier registries encode as they did. Without zones, the layout is as before.

## Who is named

| An honest relay was named | Now |
|---|---|
| For being dead | The deciding failure needs a pong since the one before. |
| As it came back, for sweeps that it had missed | A pong after a silence excuses a failure, three times at most, and hosts get 15 s to find it. |
| For its dead children | Those must have answered too. The first fix missed this, and named all six top relays when the middle layer died. |
| After its dead parents were removed | By reading, it heard of its new parents only at its next poll. A relay whose parents are silent is now told directly. |
| By a querier that started just after a move, or after its address changed | It replays the latest amendments, as [`PathChanges`](../crates/protocol/src/querier/blame/changed_paths.rs), which counts extra paths too. |

The first design dated each new link in the registry. That was dropped: the replay does the same job, and the dates gave every fleet that had moved a store a registry that earlier releases cannot read. Now only a fleet with zones or extra paths has one.

A dropper that answers no pings is therefore shown as down, and gone round. It is named too only [if it brings receipts](bugs/r4-dropper-that-answers-no-pings.md).

## Reasons

The evidence has an `obstacle`, so that `verify` gives the same reason. Three guesses were wrong:

- Routine pings are too slow to explain the first answer after lower relays die. The relays of a silent part are now pinged at once, which also finds them down sooner.
- A querier that loses 70% of its datagrams evenly was meant to spoil an answer. It was verified. The test's link loses the large ones most, as a full one does.
- Once a store had its extra path, it had a live route, so for the 12 s until its hosts learnt of that the reason blamed the store. Only its own relays count now.

## Measured

These figures are of [the draft](draft-of-0.3.0.md), before it was merged.

Debug builds on three shared cores, the uneven fleet with 150 relays and three sites 60 ms apart, and two questions a second through `tallyproof ask`. Each row is one fault. No answer named a relay.

| What died | Agents | Path with no relay | Not verified | The last of those was asked after | Extra paths |
|---|--:|---|--:|--:|--:|
| Every top relay | 8,000 | open | 18 of 48 | 8.5 s | 144 |
| Every top relay | 4,000 | blocked | 20 of 48 | 9.6 s | 144 |
| A tenth, and all three of one store | 8,000 | open | 0 of 72 | | 3 |
| The same | 4,000 | blocked | 47 of 72 | 23.1 s | 4 |
| A zone | 8,000 | open | 0 of 48 | | 0 |

The 23 s are the hosts' wait for a sweep: the paths were there after about 11 s.

For 2,000,000 hosts in 10,000 stores with 15,000 relays, only the registry was timed, once. Making a version took 0.35 to 0.53 s, whatever it held.

| What died | Extra paths | Choosing them | Stores with no path, before and after |
|---|--:|--:|--:|
| Every top relay | 1,380 | 0.5 ms | 10,000 and 0 |
| A tenth | 660 | 1.7 ms | 9 and 0 |
| A zone | 0 | 0.5 ms | 0 and 0 |
| Half | 9,902 | 48 ms | 2,139 and 0 |

Not measured: how many questions a sweeper can take while 3,000 relays report to it directly.
