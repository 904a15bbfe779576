# Replies leave from another address than the one that was called

**State:** fixed

**Found by** a model testing counts.

**How it showed.** A querier with a second IP address had no path that avoids the relays. A relay with one brought nothing from stores behind NATs, and was accused of dropping witnesses.

**Cause.** Their sockets listen on every address, and sent from the one that the kernel prefers. A NAT drops such a reply.

**Fix.** They note which address each peer calls, and send to it from that one.

**Test.** `a_server_replies_to_each_peer_from_the_address_that_it_called` in `crates/net/tests/loopback.rs`.

**Cost.** A table of callers, of about 26 MB for 400,000 hosts by its layout, and a look-up for each datagram. It is not saved, so after a restart such a machine reaches a host only once that has called again. The lab listens on one address, so its figures lack this cost.
