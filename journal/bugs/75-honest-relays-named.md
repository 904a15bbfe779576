# 75. Honest relays are named, in three ways

**State:** fixed

**How it showed.** A querier that led again named five of the six top relays for a fault of its own link, minutes before. A store's relays were named when its router got a new address. One stolen agent that never signed got a distant relay named.

**Cause.** Suspicions expired only when one of the querier's own sweeps ended. An agent told each relay of its new address on that relay's own timer. And while any witness was lacking no check was sent, though those rounds counted as checks.

**Fix.** Each answer first drops the suspicions that are old or that its own sweep disproves, and a querier drops them all when it gains or loses the lead. An agent that is told that it has moved greets its other relays at once. Checks go along with the repeats.

**Test.** The three in `crates/protocol/tests/fleet/wrongly_named.rs`.

**Cost.** A repeat over a route that has brought nothing asks for up to four more witnesses. A firewall that forgets its state without a new address still gives the agent no sign.

**Checked.** Somebody else ran the three reproductions, which pass. The test of a new address fails once the agent no longer greets its other relays. Replays of every kind of datagram got no relay named.
