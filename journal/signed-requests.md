# Requests that cannot be replayed

An agent or relay signs every request together with a challenge that the querier takes once, and every reply with a secret is encrypted to the agent's key.
So a request that a thief has seen, or has coaxed out of an agent, gives it nothing later.

## The problem

A node's bearer token was a signature on a constant, and so was its application to enrol. Whoever saw one inside TLS could use it for ever.
Notices had serials, but a false querier could name any serial in a 409, and keep the "off" that the agent then signed.

We put a recording proxy with the first querier's TLS key in front of a shipped agent, among three queriers and three relays. It refused one check-in, to draw out a readmission.
We replayed what it saw to each querier, and again after all four steps of "If a querier is stolen".

| | `bcc8b30` | Now |
|---|---|---|
| The proxy could read the secrets that it passed on | yes | no |
| A readmission, at once and after the steps | 200 with the current question secret, 6 of 6 | 412, 6 of 6 |
| The check-in that the proxy held back, at once | the same, 3 of 3 | 200 at the querier that gave its challenge, encrypted. 412 at the other two |
| That check-in, after the steps | the same, 3 of 3 | 412, 3 of 3 |

## Options

Chosen by reasoning. Only the last was built.

| Freshness from | Why not |
|---|---|
| A timestamp | Tills' clocks are wrong, and a thief that sets one can collect requests for the future. |
| A counter for each host | Five queriers must agree on it, which is a ledger write for each check-in. A false querier can ask for future values. |
| TLS client certificates, or a signature on the TLS exporter | The exporter is out of our HTTP client's reach. Certificates would make browsers prompt on the console's port, and secrets would still be plain at whatever ends TLS. |
| **A challenge from the querier** | It costs one more round trip, on the same connection. |

A challenge is the querier's monotonic time and a MAC of it, so a stranger who asks for millions makes the querier store nothing. Used ones are kept for their 20 s, at 8 bytes each.
The MAC's key dies with the process, so a restart cannot forget that one was used.

One signature covers the method, path, token and body. So the three older ones (the token's, the application's and the notice's) were deleted.
Certificates cover the same bytes as before, and enrolled keys and directories carry over.

Replies use the `hpke` crate, with the agent's Ed25519 key mapped to X25519 as the datagrams' link keys already do. A second key would have meant enrolling every host again.
The indicator list is encrypted too. It used to be one buffer shared by all downloads, so an agent may now have only two at once, as a relay may.

## What is left

A thief that agents still trust as a querier can pass a request on within its 20 s, or drop it. That keeps no dead host alive for longer than that, and shows it no secret.
It can also give that agent false keys, until the certificate authority is replaced.
