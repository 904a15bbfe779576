# Store LANs on real hosts

An agent takes as its segment the IPv4 subnet of the interface that leads to its relays, names it by that subnet and its gateway's hardware
address, and talks on it through two sockets that cannot route. With 121 shipped agents on real bridges at 20% loss, that cut the uplinks'
bytes for receipts to an eleventh, and no answer was wrong while ports were isolated, a collector was unplugged and a host moved.

[store-lans.md](store-lans.md) is about the protocol. Until now only the lab's simulated agents were ever told of a segment.

## Choices

Only the chosen option in each row was built, except in the last.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| What names a segment? | A keyed hash of the subnet, the port and the gateway's hardware address. | The subnet, or the gateway's IP address: two sites that both use 192.168.1.0/24 have both in common. The address that the relay sees: it differs for each host where there is no NAT. |
| How are changes noticed? | A netlink notice, then a look 300 ms later, and one look a minute regardless. | Looking every second or two, which wakes an idle host. |
| Which sockets? | One on the broadcast address, shared by a host's agents, and one on the host's own address, both on port 7443. | The socket to the relays: it cannot have a TTL of 1, and a stateful firewall does not match a reply to a broadcast, so replies need a fixed port. |
| How is the replay window kept? | One page, overwritten in place before a reply leaves, with no fsync. If that fails, the agent is silent. | Writing a new file and renaming it, which fails on a full disk. |
| How does the querier learn who uses a LAN? | A count beside each aggregate, which is a byte or two. | A set of seats, which is up to 32. |
| What stops a replayed poll? | Each attempt of a sweep is answered once. | The first version answered eight polls a sweep, even ones that it had answered before. |

The window survives a crash or a kill of the agent. A power cut can lose its last half minute or so.

## The test

`scripts/test-lans --segment-size 20` runs 3 queriers, 6 relays and 121 agents, in a debug build. Every machine is a network namespace in which nftables drops
20% of arriving datagrams. No delay is added, and ARP is real. There are three stores behind four NAT firewalls: one with two segments of 20, one with two
sites that use the same range, and one with a segment of 40, where one host has two agents and one has `lan = false`. During the faults, two clients
together ask up to five questions a second. Every answer is compared with the truth, host by host.

These are all three runs at that size, on a machine that others were loading heavily. The last is of commit 191a855.

| | Run 1 | Run 2 | Run 3 |
|---|--:|--:|--:|
| Median wait before any fault | 67 ms | 49 ms | 87 ms |
| **40 ports isolated:** longest of the first six waits | 125 ms | 123 ms | 162 ms |
| sweeps that waited for the LAN | 3 | 6 | 8 |
| the last of those, after | 1.3 s | 1.8 s | 5.9 s |
| all back on the LAN, once mended | 0.1 s | 0.6 s | 0.4 s |
| **Collector unplugged** between its poll and its report: wait | 112 ms | 138 ms | 186 ms |
| heard again, once plugged in | 1.2 s | 2.3 s | 0.7 s |
| **Host moved** to another subnet: heard again | 0.8 s | 0.4 s | 0.9 s |
| answering polls there | 0.8 s | 0.9 s | 1.1 s |
| **Uplinks, bytes a question,** receipts and hellos, with LANs | 9,704 | 9,659 | 9,697 |
| without | 109,625 | 109,844 | 112,481 |
| witnesses, with LANs | 425,617 | 418,578 | 423,968 |
| without | 424,616 | 420,313 | 428,307 |
| LAN datagrams sent, all with a TTL of 1 | 39,807 | 39,423 | 39,576 |
| that crossed a router which forwards even broadcasts | 0 | 0 | 0 |
| Wrong answers | 0 | 0 | 0 |
| Outcome | failed | failed | passed, 277 answers |

Hosts that a collector misses are asked directly in the same sweep, so falling back costs no answer. What takes a few sweeps is for relays to stop waiting,
since each of a store's three learns by itself, when the first route comes to it.

**In a fleet this small, LANs save only 19% of all the bytes.** Witnesses never use a LAN, and with 88 decoys nearly all 121 hosts testify to every question.
Witnesses stop at 600 however large the fleet is, and receipts do not.

**Amplification.** A poll with a wrong MAC, one from outside the subnet, and polls that hosts had answered (13 kB of them) drew nothing. The best attack was
a poll that 19 hosts had been kept from seeing. Sent 50 times from a forged address in the subnet, its 10.9 kB drew 1,178 bytes: one reply from each host.
Sent once, it would draw the same for 219 bytes. So a host on the LAN can divert replies that were due anyway, and cannot get any twice. A host that has the store's
key can make four polls of its own in each sweep.

**Idle cost.** Over 70 s with only idle sweeps, the agent's network thread ran for 2.8 to 4.1 ms on six hosts that used the LAN, and 1.5 ms on one that did not.
That is 0.003% of a core more.

**Turning it off.** After `tallyproof settings --lan off`, no host polled again, and every agent had closed its port within about 70 s.

CI runs the same with 25 agents, less the wait for ports to close. Two runs, each held to 2 cores, passed in 42 s and 41 s.
`real-fleet.sh` passes unchanged.

## What failed

- **Relays never learned that a LAN was broken.** The first small run had every sweep wait for an isolated segment. A collector polls for 100 ms, and here the querier's
  second trip asked it for its own receipt before that. The relay took that as the collector's answer, and ignored the aggregate that followed, so it
  counted no misses. The lab's round trips are too long to show it. A relay now waits for the aggregate all the same.
- **Run 1: one answer listed a running host as unheard,** while its port was isolated. The answer was right, and said so, but the test allows that only for a host that it cut off.
  The querier then waited only the least round trip for stragglers. It now waits the smoothed one and the jitter, and this has not recurred. A host that is
  starved of CPU for longer than that can still fail the test.
- **Run 2: two answers were verified but not saved.** The ledger saved nothing for seven seconds, and all three queriers lost their leader within the same millisecond.
  They share a disk, which other tests were using, so it probably stalled. That was not proven.

## A wrong guess

That fewer than eight sweeps would wait for a broken LAN. Each relay needs three collectors to miss everyone twice, and sweeps overlap, so the bound is 18.

## Not tried

Physical switches, Wi-Fi, DHCP clients, policy routing, and the agent under systemd with its LAN in use. There is no LAN over IPv6. Two sites whose gateways share a
hardware address, as VRRP routers may, count as one segment: the hosts of one are then asked directly.
