# A long question never reaches a store with a small MTU

**State:** fixed

**Found by** a model testing counts.

**How it showed.** With an MTU of 576, short questions heard the store. One with eleven hashes never did.

**Cause.** `quinn-udp` sets a socket up for QUIC, which forbids fragments.

**Fix.** Sockets allow them.

**Test.** `a_datagram_crosses_a_link_with_a_smaller_mtu` in `crates/net/tests/loopback.rs`.
