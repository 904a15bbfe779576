# Hosts whose UDP goes nowhere

Such a host opens two WebSockets to each querier, which carry the datagrams of [the path with no relay](direct-path.md). Every sweep asks all such hosts as it begins, outside that path's bound. So it does the hosts of a store with no relay.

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

Relays can still do it where a firewall admits them and blocks the queriers' UDP port, or by flooding a store's link. Those hosts are then heard, which is no gain for a relay. A querier takes the tunnels of 65,536 hosts, and refuses the rest, who are unheard. Such hosts stay on their tunnels until their agents restart, and no relay is named for it.

## The transport

| Option | Why not |
|---|---|
| Long polls, or a streamed reply beside posts | Two connections for each host and querier, or a signature for each datagram. |
| HTTP/2 or HTTP/3 datagrams | The server speaks HTTP/1.1, and QUIC is UDP. |
| **A WebSocket, on `tungstenite` and `axum`** | `ureq` gives out no two-way connection, so the proxy's `CONNECT` is 20 lines of our own. |

A tunnel is an address in IPv6's discard prefix. So lookups, hunts, farewells and saved paths needed no change.

## Two machines with one key

A copy that reaches a querier's HTTPS port reports itself, or asks for leave. One that does not is found by [greetings](runs.md), and those crossed only relays. So a host on tunnels, or in a fleet with no relay, could say no while its copy matched.

| The copy | How it is found now |
|---|---|
| Reaches a querier by UDP, or by a tunnel | Queriers pass greetings on, as relays do. Every run greets them, since its twin may have no relay. |
| Reaches only relays, and answers there | Its receipt came second, and was dropped. Now the sweeper looks at it, and its run becomes a stray. |
| Has its original's memory, and so its run | Both check in when a querier says that the key has a new address, or a further tunnel. |
| Reaches only relays, and keeps silent since it is on other hardware | **It is not found** while its original is on tunnels. That needs greetings between relays and queriers. Nor is such a copy whose agent is 0.2.1, which greets no querier. |

A twin's silence ends the doubt only while the host can be greeted. We first meant to count any open path to a querier. But the twin may have been met through a relay, so that now counts only for a host on tunnels or with no relays.

## A fleet with no relay has no keepsakes

After a restore it waits for `tallyproof restore confirm`, as any fleet does whose [keepsakes](keepsakes.md) are lost. But after a restart of most queriers it vouched for its own disks, which was harmless while its answers were never verified. Disks that were rolled back would now have given a verified 0 for a later host that is off.

So once such a fleet has a host, only an admin vouches. Tokens work meanwhile, and answers are not verified. **That costs a small team one command after each power cut of all its servers.** A relay on any other machine spares it that. A token that was revoked after the snapshot works again, as it did before.

## Loss on TCP

TCP doubles its pause at each loss, and all that follows waits. `scripts/tcp-only` put eight real agents behind nftables, which lost a share of their TCP each way and added no delay. The proxy was tinyproxy 1.11. With so few hosts, one missed receipt or witness makes an answer `suspect`.
Each cell is the verified answers of one run of a debug build. A row's runs were side by side on three busy cores. `TCP_NODELAY` was on in all, and no verified answer had a wrong count.

| Loss | Proxy | One tunnel | Linear timeouts | Two tunnels | **Both** |
|---|---|--:|--:|--:|--:|
| 20% | Beyond the loss | 45 of 60 | 50 of 60 | 59 of 60 | 60 of 60 |
| 20% | None | 58 of 60 | 59 of 60 | 60 of 60 | 60 of 60 |
| 20% | Beyond the loss | | | 200 of 200 | 200 of 200 |
| 20% | In the store | | | 200 of 200 | 200 of 200 |
| 30% | Beyond the loss | | | 107 of 200 | 110 of 200 |
| 30% | In the store | | | 130 of 200 | 146 of 200 |

The second tunnel is nearly all of the gain, and doubles the queriers' connections. Linear timeouts gain little, probably since a proxy's own TCP does not have them. Those 4,160 receipts at 20% cannot show that only 1 host in 10,000 is missed.

Three later runs of the whole script, at 20% with the proxy beyond the loss, verified 59 of 60 answers. The other lacked a witness. With each querier killed in turn, two runs verified 15 of 15, and the third only 6.
That one shared its cores with 200 more agents. Six questions were refused, five of them since a querier had not caught up before the next was killed. Three were `suspect`, probably because hosts had yet to reopen their tunnels to a restarted querier. All hosts were back on UDP within 12 s.

An earlier try waited for a tunnel's receipt and witness until the last moment, in place of 1.4 s more than usual. With one tunnel, that verified 21 of 35 against 20, so it is not shown to help. It stays since nothing else can bring such a host.

## A small team

Three queriers, no relay, and 200 real agents on loopback, each started by `enrol --run`, gave a verified 200 within 38 and 31 s of `init`, in two runs. Of 30 further answers, 30 were that in the second run. The first, on busier cores, had 28, one refusal, and one that lacked a host.

## At scale

A querier's resident memory grew by 15 KiB for each tunnel, from 600 to 2,400 of them, each of which had brought one datagram. So a tenth of 400,000 hosts would cost each querier about 1.2 GB, and the limit 2 GB, beside the kernel's buffers.

`tallyproof-lab simulate --profile uneven --rate 50`, seed 0, tests the sweep's rules and not TCP: there a tunnel loses and repeats datagrams as UDP does.

| Agents | `--tcp-only` | Verified | Wrong | Median and p99 wait | Running hosts unheard, in 10,000 |
|--:|--:|--:|--:|--:|--:|
| 20,000 | 0 | 40 of 40 | 0 | 1.34, 1.72 s | 0.08 |
| 20,000 | 0.1 | 40 of 40 | 0 | 1.40, 2.74 s | 0.12 |
| 400,000 | 0.1 | 20 of 20 | 0 | 2.74, 3.25 s | 0.07 |

The share is of the stores. 400,000 was not run without tunnels, and 20 answers cannot show 99%. The longer tail is probably the wait for hosts that have crashed with a tunnel open.

## Not tested

- More than 2,400 tunnels, queriers' CPU with many, or a real link's delay together with its loss.
- Hunts, groups, lookups and farewells over tunnels. A question that is in flight while its querier is killed. A copy of a host's memory on tunnels, beyond the querier's word to both.
- Windows, which was only compiled, and has no linear timeouts. `NO_PROXY` beyond its parsing.

## Missing

- Collectors spare no host a connection. They are asked through tunnels, but every host holds two to every querier, each with a thread.
- The lab's `--tcp-only` on real sockets, and a model of TCP in the simulator.
- Tunnelled hosts check in as hosts with no relay do, every 30 s or more. They get content from neighbours and queriers only.
- Tunnels' datagrams share the 4 MB that may wait from the path with no relay, so a flood of that path costs them too.
- `proxy` for relays, for first boot and for the Windows installer, and proxies that need TLS or more than a password.
- A host that reaches some querier by UDP, but not the sweeper, opens no tunnel.
- A host retries a tunnel at pauses of up to a minute, so a querier that sweeps just after a long stop may lack some.
- A sweep that is resumed counts the tunnels' receipts that it inherits against the bound, which can only make its answers `suspect`.
- An answer does not say that hosts were too old for its question, beyond what it said before.
