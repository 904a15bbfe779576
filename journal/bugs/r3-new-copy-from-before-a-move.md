# A copy from before a move is never greeted

**State:** fixed

**Found by** a model testing counts.

**How it showed.** A host was renamed after its disk was copied. The matching copy reached its relays and no querier, and answers were a certain 0. `store move` had the same effect.

**Cause.** Relays know hosts by ID, and a move ends the copy's. So they dropped its greetings. After `store move` the two also greeted at different relays.

**Fix.** A relay saves the keys of the agents that it stops serving, and still passes on their greetings. An agent saves its former IDs and relays with its identity. If one of those places shares no link with its present one, it goes on greeting there.

**Test.** `crates/tallyproof/tests/fleet/moved_clones.rs`.

**Cost.** A moved host sends each former relay a datagram of under 50 bytes about every 22 s, until that relay is removed. So a relay that a store has left still learns its hosts' addresses. A relay keeps up to 65,536 keys in a new file, `departed.bin`.

**Checked.** Another model found two faults, which are mended. A relay's old address passed for a former link, and took the replies that were meant for its new one (`a_relays_old_address_does_not_take_the_replies_to_a_copy`). And a machine that had leave before the move was never greeted, since it sends only hellos (`a_run_that_never_heard_of_its_hosts_move_is_greeted_under_its_old_id`).

**Limits.** An agent keeps its first place and its last seven. Relays lack the keys of hosts that left them under an earlier release, and a copy whose relays are all gone reaches nobody.
