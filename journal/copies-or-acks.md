# Copies, acknowledgements or an erasure code

Nodes send several copies of each datagram, and acknowledge none. In a model at 20% loss, acknowledgements took 2.8 times the sends, and 140 ms more at p99.

*The figures are of the first design (commit `511407e`) or earlier.*

Every link loses 20% of its datagrams, and an exact count needs every one of its witnesses. The
[baseline](baseline.md) acknowledged everything. It was slow even with CPU to spare, and its retries fed overload. We
replaced that with blind copies, and this is the check on that choice.

    cargo run --release -p tallyproof-experiments copies-or-acks

It is a model on virtual time, with no queues: one wave down four hops of the shipped mesh to 400,000 agents, and 508
witnesses back (100 matches and the roll call), reported to every parent. Each row is 2,000 waves. The querier never
repeats one here, though the real one does. Tests hold the model to the arithmetic where there is some.

- **Copies:** that many to an agent over its three paths, and four on each link between relays or up from an agent.
- **Acks:** one datagram a link, sent again every 65 ms until acknowledged. No real timer could be that tight.
- **Reed-Solomon:** a wave is cut in two, and any two of nine pieces rebuild it for an agent. Reports that leave together are
  coded together, to be as safe as their copies. We count pieces, so the CPU for coding is left out, in its favour.

A *send* is all that leaves on one link at one moment, which UDP offload makes one trip through the kernel. Without
offload, sends are datagrams. The uplink is that of an average store of 190 hosts, for asking them.

Independent loss:

| Scheme | Last witness, p50 (ms) | p99 | Witnesses missed | All 100 matches in (%) | Datagrams (millions) | Sends (millions) | A store's uplink (kB) |
|---|--:|--:|--:|--:|--:|--:|--:|
| 4 copies | 187 | 195 | 0.786 | 86.6 | 1.68 | 1.22 | 253 |
| 5 copies | 187 | 195 | 0.161 | 96.8 | 2.08 | 1.22 | 316 |
| 6 copies (first release) | 187 | 190 | 0.028 | 99.2 | 2.48 | 1.22 | 379 |
| 7 copies | 187 | 188 | 0.004 | 100.0 | 2.88 | 1.22 | 443 |
| 6 copies, 50 ms apart | 250 | 296 | 0.028 | 99.2 | 2.50 | 2.50 | 379 |
| acks | 265 | 329 | 0.000 | 100.0 | 3.44 | 3.44 | 344 |
| acks, one path to an agent | 444 | 579 | 0.000 | 100.0 | 1.19 | 1.19 | 114 |
| Reed-Solomon | 192 | 194 | 0.006 | 99.9 | 3.68 | 1.22 | 321 |

**The first design shipped six copies.** Four miss the 95% of exact counts that we promise. Five only just make it,
and a seventh buys under one point. The last witness is in after eight one-way delays, at p99 too.

- **Acks** on all three paths lose nothing, but take 2.8 times the sends and 140 ms more at p99.
- **Acks on one path** are the real rival: half the datagrams, a third of the bytes, and as many sends. But the unluckiest of 508
  witnesses takes three times as long, and a store whose one relay is dead or hostile is not asked at all. Where uplinks
  matter more than the wait, this is the one to look at again.
- **Reed-Solomon** saves 15% of the bytes for 48% more datagrams. A wave is too small to be worth cutting, and few relays
  have more than one report to send at a time. We pay by the datagram, so it loses.

## Where copies lose

Loss in 100 ms bursts:

| Scheme | Last witness, p50 (ms) | p99 | Witnesses missed | All 100 matches in (%) | Datagrams (millions) | Sends (millions) | A store's uplink (kB) |
|---|--:|--:|--:|--:|--:|--:|--:|
| 4 copies | 189 | 197 | 9.334 | 14.6 | 1.65 | 1.20 | 249 |
| 5 copies | 188 | 196 | 9.392 | 14.6 | 2.04 | 1.20 | 312 |
| 6 copies (first release) | 188 | 196 | 9.371 | 14.5 | 2.44 | 1.20 | 374 |
| 7 copies | 188 | 196 | 9.377 | 14.6 | 2.83 | 1.20 | 437 |
| 6 copies, 50 ms apart | 287 | 345 | 0.899 | 82.5 | 2.50 | 2.50 | 379 |
| acks | 316 | 391 | 0.000 | 100.0 | 3.77 | 3.77 | 383 |
| acks, one path to an agent | 559 | 783 | 0.001 | 100.0 | 1.31 | 1.31 | 128 |
| Reed-Solomon | 193 | 199 | 9.377 | 14.6 | 3.63 | 1.20 | 316 |

Copies that leave together are lost together, so in bursts their number does not matter: only the three paths help, and
a wave loses 1.8% of its witnesses. The code is no better. Spacing the copies helps, at twice the sends, and acks do not
mind bursts at all.

We guessed that the querier's repeats would make up for this. They do only in part:

    tallyproof-lab bench --seed 1 --agents 20000 --mix 100 --rate 100 --questions 60 --burst-ms 100

| Loss, at commit `992404a` on a busy machine | Verified | Counted all 100 | Most missed | p50 | p99 |
|---|--:|--:|--:|--:|--:|
| Independent | 60 of 60 | 60 | 0 | 0.50 s | 0.67 s |
| In 100 ms bursts | 60 of 60 | 30 | 6 | 1.15 s | 2.83 s |

A loss that small looks like the 2% of hosts that may be offline. On such links a small count stays close, but is often
a host or two short.

**Corrected.** Copies alone were not enough, and the model flattered them because it has no queues. On 30 machines, copies that left together were [dropped together](overrun.md), and only 54 of 76 counts up to 100 were right.
[Receipts](receipts.md) show who is missing, so the present design is nearer to "acks on one path": one relay asks with two copies, and asks the missing again. Without LANs that put about 30% fewer bytes on stores' uplinks.
