# Collecting receipts over a store's LAN

For each sweep a relay asks one host of each LAN segment to poll the others by broadcast and return one aggregate. That takes about four fifths of the bytes off stores' uplinks, and vouches for nobody.

[real-lans.md](real-lans.md) is about how a shipped agent finds and uses its segment.

## The problem

The first release put about 1,000 bytes a question on each host's link, which was 13 Mbit/s at the largest store. Receipts alone bring that to 700 or so, since every host is asked and answers in several copies.

## Options

| Option | |
|---|---|
| Ask every host directly | Kept for hosts on no segment, and for whoever the LAN misses. |
| One host reports who matched | Cheapest, but silence would mean "no" again, and a stolen collector could hide its store. Not built. |
| Hosts elect a standing collector | An election to get wrong, and one host to steal. Not built. |
| **The relay draws a collector for each sweep** | No state on the LAN. A dead or hostile collector costs one retry, in which its segment is asked directly. |

Agents name their segment in their hello. A relay uses a collector where at least three hosts share one. There is no separate fallback: the retry that repairs a lost datagram
also repairs an isolated port, so a broken LAN is noticed within the sweep that meets it. Witnesses never use the LAN, since only 600 hosts send one.

## Figures

Larkspur at 50 a minute on a 32-core machine, with three segments a store and a tenth of hosts direct. Each is one run of about 30 questions. [speed.md](speed.md) has later and longer runs.

| | With LANs | `--direct 1` |
|---|--:|--:|
| Bytes a question on the uplink, for each host | 130 | 707 |
| CPU-s a question | 9.2 | 11.2 |
| p50, slowest | 0.73 s, 0.92 s | 0.79 s, 1.24 s |

**The saving in bytes is real, and that in CPU may all be the rig's.** In the lab a broadcast is sent once, and the process that holds the segment hands it to each agent with its own draw of loss.
On real hosts each would take it from its own kernel. So the lab skips one receive for each host. At the floor of about 6 µs a datagram that is up to 2 CPU-s, which is the whole difference above.

## A wrong guess

A rough trial of the traffic had LANs saving two fifths of the CPU, and we saved a fifth at most. That trial sent no receipts to the collectors, and every host still has to send one.
