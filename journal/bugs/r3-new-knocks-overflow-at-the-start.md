# Knocks overflow the queriers' sockets when a whole fleet starts

**State:** open.

**Found by** a model measuring the fleet at full size.

**How it showed.** In each of ten starts of `tallyproof-lab up --agents 400000` on 32 cores, the kernel dropped 3.7 to 5.3 million datagrams at the five queriers.

**Cause.** Read every 3 s, the kernel's counter rose only in the 9 to 12 s in which the lab starts all its agents. Each knocks at every querier, and repeats up to five times. In the two shortest starts, a querier's protocol thread had by then run for under 6 s, and waited over 7 s for a core.

**What it harms.** Knocks have a socket of their own, and are repeated. But a host measures its round trip with its first knocks, and again only within 200 s. After two starts of the uniform fleet, whose round trip is 50 ms, a tenth of the parts that were asked gave at least 0.29 and 0.46 s. That lengthens the wait for the direct path, which [now allows for it](r3-j35-direct-path-outlasts-a-question.md).

**Not built.** Spreading first knocks over 25 s would leave any host that restarts without a direct path for that long, when relays could hide it.

**Test.** None, since it takes the full size.
