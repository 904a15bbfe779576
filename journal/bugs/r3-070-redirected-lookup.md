# A lookup that NAT sent to another port was denied

**State:** fixed

**Found by** a model testing with published advisories.

**How it shows.** A DNS question from an unconnected socket, as musl sends them, was lost without a gap under a service mesh's redirect. So was the peer of any such datagram.

**Cause.** The probe runs after NAT, where only a connected socket knows its first destination.

**Fix.** Two probes note where each datagram is addressed. The exception for Docker's resolver is gone. Flows are no longer told apart by their local port, which NAT changes in a server's replies.

**Cost.** A map update for each addressed datagram, and a lookup for each sent. It was not measured.

**Test.** `a_datagram_is_recorded_as_it_was_addressed_before_nat`, in `crates/recorder/tests/kernel/main.rs`.
