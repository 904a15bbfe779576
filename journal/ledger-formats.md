# The ledger's format, and upgrades between queriers

One number covers the store, its rows and the backup. Queriers of different numbers refuse each other in the TLS handshake, and within one number their messages can grow.

## The problem

Nothing said which release had written a store, so an earlier one would drop what it did not know. Messages were `postcard`, which can grow only at its very end, and six fields of one message were optional for that reason alone.

## Decisions

**The number is in a file, and not in the database.** A later release may change the database's own files, and this one would take them for damage, set them aside and refill. The file has a checksum, or one flipped bit would pass for a later release.

**Queriers of format 1 are refused.** Working with them was possible for the ledger alone. But their leader would sweep with datagrams that upgraded relays do not speak, and would ignore the new tables, such as that of dormant hosts, and so say a wrong "no".

**Format 1 knows no number, so it cannot refuse a later store.** It does stop if it cannot read its file `machine`. That file has a new name, and a directory has the old one. An undecodable head was the other way to stop it, but it would then have set a good store aside as damaged.

**Messages are MessagePack with names.** It needs no change to `openraft`'s types, as protobuf would, and carries evidence as plain bytes, as JSON would not. Stored values stay in `postcard`.
One trap: `Some(None)` arrives as `None`. One field was such a pair, and every test of whole clusters passed with it wrong. It is now an enum.

## Fixtures

Each release's real programs made its archive. The registry fixes addresses, so each has a loopback address of its own, and tests take turns. Moving the nodes instead would have meant enrolling the relay again, which is what the test must show to be needless.
