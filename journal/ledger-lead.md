# Who leads the ledger

## The problem

Raft keeps any leader whose heartbeats arrive often enough. Over TCP, a link that loses a fifth of its packets still delivers heartbeats, but moves only some 30 kB/s.
With five queriers in three data centres, the lead once bounced between the two lossy ones for 75 s, and 29 of 75 answers failed.
A frozen leader was given 0.6 s, followers stood in the order of their numbers, and each step after that cost round trips that nobody had counted on loopback.

All figures here are from three cores, a development build, data in memory, and 60 ms round trips.

## What was chosen

- Each querier times a pulse to every other, every 50 ms. Its *wait* is what the round trips to a majority take beyond their quickest.
- A leader resigns when its wait is over twice another's plus 75 ms. Nobody ever takes the lead from one that is sound.
- Followers stand one at a time: willing before stopping, well connected before poorly, then by newest log.
- A poorly connected querier says that it is not ready, and starts no sweep for an answer that must be saved until it has reached the leader.
- Appends are pipelined, and a few connections are kept open between all followers.

The slowest save in each of five trials, in ms, from the `failover` example:

| The leader | Before | After |
|---|--:|--:|
| runs | 179 to 196 | 134 to 146 |
| is killed | 784 to 1,317 | 599 to 662 |
| is frozen | 1,106 to 2,143 | 715 to 776 |

The first row is pipelining alone, and its floor is 120 ms. The parts of the other two were not measured apart.
A frozen leader's floor is 250 ms of silence and six round trips: pre-vote, vote, the term's first entry, its mark, and two for the save.
In a lab of 20,000 agents that kept all three cores busy, saving took 127 ms at the median and 145 ms at the 99th percentile, and the lead moved only when its holder was struck.

## Options

| Option | Why not |
|---|---|
| Pulses over UDP | A new port to open, and they would show 20% where a save meets a tenfold delay. Not built. |
| A shorter Raft lease | It cannot tell a busy machine from a dead one. Not built. |
| The leader names its heir | The heir must first get the leader's last entries, over the very link that is failing. Not built. |
| A fixed 250 ms of silence | Built. With 14 clusters starting on three cores, 7 runs of 10 deposed a live leader. |

## What failed

**Allowing for a busy machine was not enough.** Silence now counts only while the listener runs, and stretches to 0.6 s when its timers are late or the peer has lately paused. Still 4 runs of 10 failed.
The guess was that the kernel stalled while growing the table of open files, but that took only 30 ms. A profile showed a third of all CPU in P-384, which rustls prefers for key exchange. With X25519, 10 runs of 10 passed.

**The lead went to the lossy leader's neighbour.** It had the newest log, and heard so few of the others that it thought itself first. The resignation was also slow to cross the lossy links.
So followers now pass a resignation on in their pulses, and one that is poorly connected lets all others go first.

**The first measure was the whole round trip.** A site that is merely far away would then never have been ready.

**A flapping site overloaded the fleet.** Its queriers began sweeps of their own while cut off, which reached the relays when the links came back. 13 of 24 questions missed, and none of 46 once they waited for the leader first.

**A follower whose disk failed while it doubted the leader never trusted it again.** The doubt outlived the task that would have withdrawn it. It is now cleared with the store.

**A lossy site still costs a few answers.** In four trials on 10,000 agents the lead moved once each time, and 2 of 139 questions missed. Both were open when the loss began.

## The client

`tallyproof ask` used to probe only its own querier, and then try the next in its list, which is often in the same site: up to 0.7 s for each.
It now takes progress events as signs of life, probes all the others after 0.25 s of silence, and asks one that is ready after 0.4 s.
Its last resort was to ask without the idempotency key. If the ledger then recovered, both attempts could be saved. It now keeps the key, and sends `even_if_unsaved`.

## The lab's TCP

Loss between queriers is a model: each segment and acknowledgement is lost by itself, a gap costs a round trip, silence costs a timeout, and the window shrinks. It was compared with Mathis's formula, and not with a real lossy link.
It has no slow start, so a real save of 60 kB on an idle connection takes about two round trips more on each hop, unless `net.ipv4.tcp_slow_start_after_idle` is 0.
