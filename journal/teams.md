# One collector for several parts

**In a store of over 1,024 seats, one host polls its segment for a *team* of consecutive parts with up to 512 hosts there.** Smaller stores are polled as [before](store-lans.md).

## The problem

A poll is a broadcast, so each host receives the polls of every part of its store. With 8,000 hosts that is 32 parts, each with four polls in two copies. Each relay that came to help had the collector poll four times more, and each timeout doubled the collectors, up to 15 a part.
Wide sweeps divide a part's segment again, so that each aggregate fits a datagram.

## The design

The relay still has one job for each part. It sends that job's request to the team's *stand-in*, in the place of the part's own collector. On its first request the stand-in polls all the team's parts, and it answers later requests from what it has. So parts need not start together.
A relay that comes to help gets one more poll, unless most hosts are missing. After three collectors the hosts are asked directly.

Hosts say in their hellos that they know of teams. A part with over a tenth of older agents on a segment polls that for itself, and an older relay forms no teams.

## What it gains

One process of the lab played a store of 8,000 hosts, beside 24,000 in small stores, on four busy cores and real sockets. Loss came in bursts of 200 ms, and 25 questions were asked at 100 a minute. Each row is one run.

| | Verified | CPU-seconds of that process | Of the next busiest |
|---|--:|--:|--:|
| Before | 2 | 16.3 | 5.1 |
| Teams | 11 | 12.5 | 5.3 |
| Teams, three collectors at most, and cheaper reading of extensions | 25 | 9.4 | 5.4 |

The last row also has other changes of that hour to the querier and its clients. The path with no relay forms no teams, so it now uses a part's collector only if that part lacks more hosts than twice the store's parts.

## Options

| Option | |
|---|---|
| One collector for the whole segment | Not built. Linux keeps 1,024 neighbours by default, and 2,400 replies at once overflow a socket. So a host's work still grows with its store, by one team for every 512 hosts of its segment. |
| Collectors elect one of themselves on the LAN | Not built. It needs no word from relays, but each collector that misses the first poll starts its own, and replies cost far more than polls. |
| A multicast group for each part | Not built. It depends on the switches, and a poll would reach no older agent. |
| Teams, with a part's own collectors after three stand-ins | Built first. It saved only about half of the work under loss in bursts, since late parts still drew a dozen collectors each. |
| **Teams, and three collectors at most** | Chosen. |
