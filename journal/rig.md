# The rig: 400,000 agents and 3,000 lossy relays on one machine

The lab loses datagrams at the sender, delays them at the receiver, and never puts two agents' datagrams in one message. Waking nodes on 5 ms ticks saved about a sixth of a question's CPU, and linking at a fixed address 1.4 MB for each relay.

*The figures are of the first design (commit `511407e`) or earlier.*

The lab has to lose and delay millions of datagrams a second on the same cores that it measures. Whatever that costs is
counted as the cost of a question, so it has to be small, and it must not make the protocol look better than it is.

All figures are from a 32-core Xeon (Emerald Rapids, KVM) that others were building on, at load averages from 60 to 900.
CPU-seconds were usable there and waits were not.

## What is shared and what is not

Simulated agents share a process, sockets, and (unless `--no-sharing`) the checking, decrypting and compiling of identical
query bytes. A datagram for one agent is always one message to the kernel. Putting a store's datagrams in one message would cut
the largest cost many times over, but real agents have a socket each, so it would be a gain that no customer gets.

The copies of one datagram do go as one packet that the kernel splits, as they can with a real network card. `--no-offload` turns
that off. We thought that it must be off whenever the network makes the loss, since a firewall once dropped all copies together.
[Measuring it](offload.md) showed that this is so only where the loss comes before the packet is split.

## Loss at the sender, delay at the receiver

*What goes to a store's relay is now [delayed by its sender](fixed-costs.md#the-lab).*

We did not try `tc netem` or a proxy: the first needs root, and the second doubles the datagrams. The sender draws each copy's
loss, so a lost copy costs nothing. The receiver holds what arrives until the kernel's timestamp plus the delay, so a busy receiver
makes a datagram late and never early. `bench` checks the result from end to end, by comparing datagrams delivered with datagrams
sent. With no buffer overflowing it read 20.00% and 20.04% in the first runs.

## Memory: the relocations

The first run at Larkspur took 9.9 GB before any question, 11.4 GB after three, and 48 s to be ready. The relays were 8.4 GB of it.
We suspected their buffers. `pmap` showed that 1,432 kB of each relay was the program's own read-only tables, which the loader
patches in a position-independent program, so that no two processes share them. The lab is now linked at a fixed address, which
leaves 34 kB. The shipped program is not. With the sealed protocol, Larkspur then took 4.9 to 7.6 GB and was ready in 20 to 27 s.

## CPU: where a question to every agent went

`perf` on 40,000 agents and 20 questions that 40 hosts match, in samples of 1 ms:

| | Relays | Agents |
|---|---|---|
| All | 20,416 | 6,675 |
| Signatures | 7,549 | 248 |
| Sending | 6,203 | 382 |
| Receiving | 352 | 2,551 |
| Sleeping and waking | 1,919 | 382 |

A send cost about 2.4 µs and a receive 1 µs, much of it cache misses on packets made on one core and freed on another. That is the
floor, which `bench` measures at 2.6 to 3.4 µs a datagram here. What could be trimmed:

- An outbox goes in one `sendmmsg`, and the socket options that `quinn-udp` turns on for QUIC are off.
- Each copy has a delay of its own, so twelve copies of a query woke a relay up to ten times, after up to three wake-ups for their
  arrival. Now a node delivers on ticks of half the jitter, and waiting for the tick is part of the jitter: still 20 to 30 ms, and 25
  on average, though the middle of the range is likelier than its ends. While it holds anything, a node does not watch its socket.
- Agents' processes ask for huge pages.

The three builds ran side by side, twice, so that they had the same neighbours. CPU-seconds for one such question:

| | First run | Second run |
|---|---|---|
| Before | 1.65 | 1.53 |
| After, with ticks of 1 ms | 1.67 | 1.57 |
| After, with ticks of 5 ms (kept) | 1.38 | 1.24 |

We expected the batching to matter most. In this noise it shows no gain at all, although those runs also repeated more
(302,000 and 319,000 datagrams a question, against 277,000 and 306,000). The gain is from waking less often. Its price is that the
first of many copies comes a little later than it would with a uniform delay, which counts against us.

## The workload

A run of 100 questions drawn freely from a Zipf law varies a lot in how many are rare, and rare questions cost the most. So exactly
half are rare, the n-th most popular question has about the same count for every seed, and popularity is sampled in even steps.
The seed still decides the stores, facts, keys, order and times. True counts come from plain Rust on typed facts, not from CEL.
