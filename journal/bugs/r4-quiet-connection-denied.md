# A connection that sent nothing in the period was denied

**State:** fixed

**Found by** a model testing the clients and connectors.

**How it showed.** `list check --since 20s` said that no host matches, while a host held a quiet connection to a listed address.

**Cause.** The recorder hears only of packets.

**Fix.** The agent adds the open TCP connections to `seen.connections`, so that monitors and hunts find them too. One list from any moment of the period is enough, since opening and closing both send a packet. Also asking `connections` in `list check` would have mended only that command, and from a list up to a minute old. Having the recorder list them would have cost every idle host CPU.

**Test.** `crates/facts/tests/open_connections.rs`.

**Cost.** At most one listing of sockets in each period, and a second pass over the record. A host that cannot list them all has a gap.
