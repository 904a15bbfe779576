# UDP offload is on by default

Queriers, relays and agents hand the kernel all copies of a datagram as one packet, unless their config or the kernel says no. The lab takes its default from the
same constant, so we ship what we measure.

## The problem

Round 1's figures had offload on, and the shipped program had it off. With it off, a question cost 12.1 CPU-seconds and not about 9.5 ([speed-of-round-1.md](speed-of-round-1.md)). Agents had no setting.
The test that compares the lab's plan with the configs that the shipped code writes fails at round 1 (`true` against `false`).

It was off because a firewall once [dropped every copy together](changing-the-registry.md). So we measured where that happens.

## Where copies are lost together

`scripts/offload-loss`, one run, on Linux 7.3: a sender, a router and a receiver on veth pairs, 10,000 datagrams of four copies, and nftables dropping 20% at random.
The figure is the share of datagrams that lost all four. Independent loss gives 0.16%. With no rule, nothing was lost.

| The rule is at the | Offload on | On, and the sender's interface splits packets | Off |
|---|--:|--:|--:|
| sender | 20.08% | 20.29% | 0.22% |
| router | 19.83% | 0.15% | 0.15% |
| receiver | 19.89% | 0.16% | 0.19% |

A veth never splits the packet, even when it is routed, so every rule on the way sees one packet. Once the interface splits it, as a physical card does,
only the sender's own firewall can. Loss on a WAN comes after the split. We did not test a physical card, `virtio`, or `netem`, which that kernel lacked.

[The operator's guide](../docs/operations.md#udp-offload) says when to turn it off. `real-fleet.sh` uses nftables to stand in for a lossy wire, so its interfaces now split packets,
and it keeps the shipped default.

## The fallback

If the kernel refuses an offloaded packet with `EIO`, `EINVAL` or `EMSGSIZE`, and then takes the same copies apart, offload is off for the life of the process.
The second condition matters: a peer whose address has port 0 also causes `EINVAL`, and must not be able to turn it off. Round 1 sent the copies apart too,
but tried offload again for every datagram. The test gets a real refusal from the kernel, by turning off the socket's checksums.

Nothing detects copies that are lost together further on. They look like any other loss.
