# What strangers can hold open

A querier keeps connections in four bounded pools, by the credentials that they or their address have shown, and a full pool closes
the oldest connection of whoever holds most. No address has a quota, because a store's thousands of hosts may share one.

## The problem

At round 1 (`511407e`), 500 connections with no token and unfinished headers took a querier from 19 to 222 MiB. hyper's default allows 400 KiB of headers.
One request for `/healthz` lifted the 10 s limit, and the next request then had ten minutes. Nothing limited the number of connections.

## Options

The first four were rejected on paper.

| Option | Why not |
|---|---|
| A quota for each address | It must be thousands for a store, so a few addresses fill the querier. |
| One limit, and stop accepting when it is reached | Analysts then queue behind the flood. |
| One pool, closing from the address that holds most | Against one connection from each of 10,000 addresses, the victim is a team of analysts, or a store. So addresses with up to 32 are treated alike. |
| Limit only those without credentials | Relays are not trusted, and have credentials. |
| Four pools, with 2,048 for known addresses | Of 3,000 calls at once from one address to one querier, 952 were closed. |
| **Four pools, with 4,096 for known addresses** | All 3,000 are answered. A flood from a known address can cost 190 MiB. |

axum-server cannot close a connection during its handshake from outside, so the accept loop is ours, on hyper and tokio-rustls.

## Figures

`scripts/hold-connections` tries 10,000 connections at one querier of a lab with 2,000 agents, and watches it for 35 s. Two analysts ask all the while, each question on a
new connection: one from a known address, and one from a new address each time. Release builds, one run each. Other work kept the machine's load at 150 to 700 on 32 cores, so the waits say little.

| The flood | | MiB before | At most | Open files at most | After 35 s | Verified and saved | Worst wait |
|---|---|--:|--:|--:|--:|--:|--:|
| None | round 1 | 19 | 42 | 37 | 37 | 134 of 134 | 1.8 s |
| | now | 19 | 48 | 38 | 38 | 174 of 174 | 0.6 s |
| 10,000 addresses, 390 KB of headers each | round 1 | 18 | 4,120 | 10,037 | 10,035 | 62 of 62 | 3.0 s |
| | now | 19 | 62 | 1,088 | 35 | 141 of 141 | 0.9 s |
| 10,000 addresses, 15 KB each | round 1 | 19 | 479 | 10,037 | 10,034 | 96 of 96 | 1.7 s |
| | now | 19 | 85 | 1,146 | 37 | 119 of 119 | 1.4 s |
| 10 addresses, 15 KB each | now | 19 | 85 | 1,096 | 36 | 134 of 134 | 2.3 s |
| The known analyst's own address, 15 KB each | now | 20 | 206 | 4,339 | 2,536 | 71 of 71 | 2.5 s |

Round 1 answered its analysts too, on a machine with memory to spare. The last flood took 19 s to open, so its newest connections had not timed out.
Only that row is from after the second pool grew to 4,096, which the other floods do not enter.

During another such flood, `closing_time` sent 10,000 notices from one address at 400 a second, the rate of 120,000 hosts in five minutes.
All were taken, with a p99 of 185 ms, and 76 of 76 questions were verified and saved.

Bursts of 2,000 and 3,000 calls at once from one known address were each tried twice with the final pools. Three were answered in full. In the fourth, at a load near 700, only 401 of 2,000 were,
in 14.6 s. The likely cause is that the starved callers missed the 10 s for a first request, but that run did not read the metrics.

## Tests

| Test | With round 1's binaries |
|---|---|
| `headers_over_16_kib_are_refused` | 200 for 100 KB |
| `a_stranger_that_stalls_is_closed_and_a_client_with_a_token_is_not` | still open after 90 s |
| `strangers_hold_few_connections_and_crowd_out_neither_an_analyst_nor_a_store` | 2,000 of 2,000 still open |

## What remains

- A caller from a new address is closed if 1,024 other newcomers arrive during its handshake. At a round trip of 100 ms, that takes about 5,000 a second.
- A querier forgets its known addresses when it restarts. Until one of a store's hosts has been heard, the store has the smaller pool.
- Handshakes cost CPU, and their rate is not limited.
- The ledger's port has its own simpler limit, which a flood can fill. It belongs behind a firewall.
