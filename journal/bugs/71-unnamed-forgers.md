# 71. Two kinds of forger are never named

**State:** partly fixed

**How it showed.** A relay that sent invented witnesses under a false signature was named in none of 10 answers. Nor was one that signed for an invented witness of a host that is not below its parents. No count was wrong.

**Cause.** The querier only ignored a top relay that did the first. A parent dropped, in silence, any report whose signature it found false or lacked the keys to check.

**Fix.** A parent passes each such report up as rejected, with the route down to its sender. If it is signed, it convicts its signer. If not, the sender is named as an unproven forger, once routes that share no relay above it agree, as for droppers.
The querier looks at one report for each route, and no decoy can take that turn. One of a host that it does not know takes none. A genuine one of a host that is not on the route counts as a forgery, if the accused relay signed it. A child cannot call its own report rejected, and its accusations of its children have turns of their own.
A relay reports only the seats that it was asked for, and a seat keeps its host. So a report of an unknown host, like one that is too long, counts against its maker at once. A relay that only passed it on may be ahead of the querier, and is blamed only if the host is still unknown after a sync with the ledger.
A first attempt named only top relays. A second passed up one rejected report of each child, which a forger could spend on a harmless one.

**Test.** `crates/protocol/tests/fleet/forgers.rs`, which has the decoys, and also shows that one relay cannot get its children or its parent named. `relays_that_are_ahead_of_the_querier_are_not_named_for_a_new_host` guards the honest ones.

**Cost.** A new kind of reply, which travels in datagrams of its own since relays of 0.2.0 drop it. Evidence gains `suspected_forgers` when there are any, and `verify` of 0.2.0 refuses that evidence. Two hostile parents can now get an honest relay named as an unproven forger, as they already could as a dropper.

**Why no fix is possible.** For forgeries beyond the quota. A parent can tell a false report only by checking its signature, and a relay can sign any number of true ones, by regrouping its witnesses. So whatever a parent checks, a forger can send more, and among those that go unread a false one looks like a true one. Checking all would let one child use up its parent. The excess itself cannot be the offence, since an honest child exceeds the quota of a parent that has restarted in the middle of a sweep. Such a forgery reaches no querier.
After a restore, a relay with an old view passes on a report of a forgotten host in good faith. The querier lacks that host's key, so it cannot check the maker's signature, and an invented report looks the same. So the querier names either both relays or neither. It names neither where it knows of a restore and the relay only passed the report on. Rolled-back disks leave it no such record, and to take a relay's word for one would let any forger turn the rule off. To excuse a report's maker would end the naming of forgers who do not sign. A sweep could tell a relay that its view is void, but one that then stopped reporting would be named as a dropper.

**Checked.** One check found that a relay with a stolen agent could get its honest parent named, while that parent had another version of the registry than those above it. That is fixed. Another took out each of the rules for unknown hosts in turn, and each has a test that then fails. It found that after a restore, an honest top relay with an old view was named for passing on a child's report of a forgotten host, if the querier had run for 90 s. That rule is now off in a restored ledger, which `crates/tallyproof/tests/fleet/forgers.rs` shows with real queriers. A third played two ways to frame a relay that had only been read. Both work, and neither convicts it.

**Since then,** fixes were found after all, for [unknown hosts](r3-k32-invented-host-names-nobody.md), [the quota](r4-forgery-beyond-the-quota.md) and [forgotten agents](r4-forgotten-agent-frames-its-relay.md).
