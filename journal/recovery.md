# A querier that cannot trust its own disk

A querier that starts first asks the others what it may have forgotten, and neither votes freely nor answers until it has caught up. So an old or empty disk loses no saved answer, at the price that three queriers up are not always enough.

## The problem

Raft is safe only if a member remembers its vote and its log. Ours may come back with an empty disk or
last week's, two at once, possibly while all five restart, and none can tell by looking. `openraft`
calls that undefined. The failure is short: an answer is saved on q1, q2 and q3; q1 is wiped and q3 is
out of reach; q1, q4 and q5 elect a leader, which says 404 and later overwrites the last good copies.

## The rule

Every start, clean or not, begins with a **survey** (`crates/ledger/src/recovery.rs`). Raft is not
started until the querier has heard from either

1. a majority of *other* queriers that are **sure**, one of which leads under the highest vote heard, or
2. every querier, sure or not.

The highest vote and the highest log position among the replies are its **floors**. The vote floor is
written to its disk before Raft starts. Until its own log reaches the log floor it does not stand for
election, and it votes only for candidates whose logs do. Then it is sure. It serves questions once it
has also applied everything that was committed. If every reply is empty it is a first boot, and each
querier writes the same first entry, so no flag and no special first querier is needed.

## Why it holds

It is enough that the floors cover every promise of the querier's earlier lives that still matters. It
then acts towards leaders and candidates like a member that forgot nothing, and Raft's own proof applies.
Its acknowledgements need no gate: in Raft, acknowledging an entry means holding the whole log up to it.

**Finished quorums.** A vote or an entry that reached a majority is on two others besides us. Under (1),
three of the four others include one of those two, and a sure querier's vote and log are at least as high
as its promises, by induction over restarts. Under (2) we read every disk, so one surviving copy is
enough. A log whose last position is at least that of a committed entry contains that entry.

**An acknowledgement in flight.** We acknowledged an entry, forgot it, and the leader is still waiting for
a third copy. The three that we ask may all lack it, and it commits afterwards with our old word counted.
That is why the leader must be among those heard: its own log has the entry. If the leader that we hear
is a later one, its election overlapped the old leader's would-be quorum, so it has the entry or the entry
cannot commit.

**A vote in flight.** Likewise a candidate that we did not reach may hold our old vote and get its third
later. A candidate therefore counts a vote only within 1 s of starting its election, and a survey of kind
(1) must start more than 1.1 s after the querier did. By then that election is over, and is a finished
quorum or nothing. This is the only place where safety rests on time, and it needs only monotonic clocks
whose rates are within 10%. A survey of kind (2) hears the candidate itself, and does not wait.

**A floor that cannot be reached.** The one disk that held the floor may be lost too. So a querier keeps
surveying until it is sure, and takes the lowest floor: each survey is sound by itself.

A full disk, a failed fsync and a damaged file all end in closing the store and starting over, so they
need no argument of their own. A store that was set aside as damaged says so in surveys: three such
stores, or one that may hold the last copy of an entry, wait for an operator instead of passing for empty.
Before that, a querier whose damaged log is ahead of every disk copies a peer's state, and appends what
follows it in the damaged journal, or [puts its old state together](bugs/05-damaged-store-deleted.md). That gives it a log that it once had, as an old disk would.
A querier whose process outlives the fault remembers how far it had synced, and needs no higher log floor.

If more disks are rolled back than the rule allows for, a new history begins without anyone knowing.
[Each leader's random mark](bugs/04-disk-from-before-a-restore.md) lets a later survey tell a disk of the old one from a disk that lags.

## What it costs

Three queriers being up is not always enough. If two are down and a third restarts, nothing is saved
until one of these holds again: three sure queriers, or all five reachable. From where the three stand, that
is the same as the failure above, so no rule can allow one and forbid the other. The two that never
restarted keep giving counts, with `saved: false`. A machine that is gone for good is answered for by
starting an empty querier in its place, which is the operator saying that its copy is lost.

## Options that lost

| Option | Why not |
|---|---|
| Gate only empty disks | An old disk looks like a current one. |
| Rejoin as a new member, through a membership change | Needs a quorum, so it cannot get five restarted queriers going. |
| No vote at all until caught up | After a total outage nobody could be elected to catch up from. Voting with a floor is as safe. |
| A counter kept outside `data_dir` | A restored machine image rolls that back too. |
| Count a peer that refuses connections as known to be dead | It would let a third querier rejoin while two are down, but a firewall that rejects looks the same, and then an answer can be lost. |
| Shrink the voters to those that are up | The same gain, but then a partition that moves leaves three healthy queriers unable to save. |

My first rule was "any three sure queriers". Writing out the argument turned up the two in-flight
cases. No test of ours has hit either; the unit tests check only that the rule demands what they need.

## Evidence

- `crates/ledger/tests/cluster/disks.rs` builds the case above, with the last copy on one querier. With
  the survey weakened to any majority, four of its tests fail. Without the log floor, one does.
- `chaos.rs`, seeds 2 to 5 with 300 steps each (stops, one-way and two-way cuts, empty and old disks, all five
  at once), on a very busy machine: 65,928 answers saved, none lost and no false "absent". It did not catch
  either weakening in its default 40 steps, so it does not replace the built cases.

      CHAOS_SEED=2 CHAOS_FAULTS=300 cargo test -p tallyproof-ledger --test cluster chaos
