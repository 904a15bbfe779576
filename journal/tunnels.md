# Hosts whose UDP goes nowhere

Such a host opens a WebSocket to each querier, which carries the datagrams of [the path with no relay](direct-path.md). Every sweep asks all such hosts as it begins, outside that path's bound. So it does the hosts of a store with no relay.

## The problem

Behind a firewall that lets out only HTTPS, hosts enrolled, checked in and were never counted. About 42 such stores of 2,100 make every answer `suspect`. A fleet with no relay had the same fate.

## Why they need no place in the bound

The bound is safe because of one rule. If it leaves a host out, the hosts that were heard without relays count as unheard, and those with the ones still missing are then more than the tolerance. So relays cannot spend it on decoys and hide a few matches behind them.

| Option | What relays could do |
|---|---|
| Tunnels count against the bound | Nothing new, but a fiftieth of the fleet fills it, and every answer is `suspect`. |
| Raise the bound by the number of tunnels | The evidence's rule then counts honest tunnels as hidden, so the evidence must change. And a dead tunnel's place could be spent on others. |
| Leave a host out of the bound if it is on a tunnel when it replies | Hosts that were asked within the bound could be taken out of `direct_path.heard` afterwards. With others left out, that is a false `verified`. |
| **Fix the set as the sweep begins, ask all of it, and leave it out of both sides** | Nothing. |

In the last, each host of the set is either heard, with a receipt that only it can make, or unheard, and then counts towards the tolerance as ever. For the other hosts the rule is unchanged. A fifth on tunnels is therefore counted or flagged, and evidence keeps its format.
Only the host can put itself in the set: a signed request opens the tunnel, a knock must come by it, and UDP that claims a tunnel's address is dropped.

## Relays cannot push hosts on to tunnels

An agent opens them only if no querier answers its knocks either, and only a querier's reply to the latest knock closes them. Both are under a key that no relay has. If a relay's welcome could close them, relays could take away a host's only other path.

Relays can still do it where a firewall admits them and blocks the queriers' UDP port, or by flooding a store's link. Those hosts are then heard, which is no gain for a relay. A querier takes 65,536 tunnels and refuses the rest, who are unheard. Such hosts stay on their tunnels until their agents restart, and no relay is named for it.

## The transport

| Option | Why not |
|---|---|
| Long polls, or a streamed reply beside posts | Two connections for each host and querier, or a signature for each datagram. |
| HTTP/2 or HTTP/3 datagrams | The server speaks HTTP/1.1, and QUIC is UDP. |
| **A WebSocket, on `tungstenite` and `axum`** | `ureq` gives out no two-way connection, so the proxy's `CONNECT` is 20 lines of our own. |

A tunnel is an address in IPv6's discard prefix. So lookups, hunts, farewells and saved paths needed no change.

## Measured

`scripts/tcp-only` put eight real agents behind nftables and tinyproxy 1.11, which lost a share of their TCP each way. These are single runs of debug builds on a busy machine. With so few hosts, one that is missed makes an answer `suspect`.

| Loss | Wait for a tunnel's receipt and witness | Verified, of 20 | With a querier killed, of 15 | Back on UDP after |
|---|---|--:|--:|--:|
| 20% | 1.4 s more than usual for the receipt | 6 | 14 | 10 s |
| 20% | **Until the last moment** | 12 | 9 | 7 s |
| 5% | **Until the last moment** | 20 | 15 | 11 s |

**At 20% loss, tunnels miss far more than 1 host in 10,000.** The likely cause is that TCP doubles its pause at each loss, and all that follows waits. The longer wait is not shown to help: the two runs have 20 and 21 of 35 in all. It stays since nothing else can bring such a host. No verified answer had a wrong count.
Linear timeouts for thin streams, or two tunnels that each carry every datagram, are the next things to try.

`tallyproof-lab simulate --profile uneven --rate 50`, seed 0, tests the sweep's rules and not TCP: there a tunnel loses and repeats datagrams as UDP does.

| Agents | `--tcp-only` | Verified | Wrong | Median and p99 wait | Running hosts unheard, in 10,000 |
|--:|--:|--:|--:|--:|--:|
| 20,000 | 0 | 40 of 40 | 0 | 1.34, 1.72 s | 0.08 |
| 20,000 | 0.1 | 40 of 40 | 0 | 1.40, 2.74 s | 0.12 |
| 400,000 | 0.1 | 20 of 20 | 0 | 2.74, 3.25 s | 0.07 |

The share is of the stores. 400,000 was not run without tunnels, and 20 answers cannot show 99%. The longer tail is probably the wait for hosts that have crashed with a tunnel open.

## Not tested

- Queriers' memory and CPU with many tunnels. No run had more than eight. The limit of 65,536 is a guess, and at the 50 KiB that a connection can hold it is 3 GB.
- The closing of a tunnel after 45 s of silence, after 10 s of stall, or on revocation, and the limit of 512 messages a second. A tunnel that is not read is tested only at its queue.
- Hunts, groups, lookups, farewells and clones over tunnels. A question that is in flight while its querier is killed.
- Windows, which was not compiled. `NO_PROXY` beyond its parsing.

## Missing

- Collectors spare no host a connection. They are asked through tunnels, but every host holds one to every querier.
- `--tcp-only` on real sockets, and a model of TCP in the simulator.
- Greetings cross only relays, so two machines that share a run do not find each other by tunnels, or in a fleet with no relay.
- Tunnelled hosts check in as hosts with no relay do, every 30 s or more. They get content from neighbours and queriers only.
- Tunnels' datagrams share the 4 MB that may wait from the path with no relay, so a flood of that path costs them too.
- A metric for tunnels, `proxy` for relays, for first boot and for the Windows installer, and proxies that need TLS or more than a password.
- A host that reaches some querier by UDP, but not the sweeper, opens no tunnel.
- A fleet with no relay has no keepers for [keepsakes](keepsakes.md). Its setup is still `init` and then one command for each querier, and two for each host.
- An answer does not say that hosts were too old for its question, beyond what it said before.
