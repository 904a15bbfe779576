# 71. Two kinds of forger are never named

**State:** partly fixed

**How it showed.** A relay that sent invented witnesses under a false signature was named in none of 10 answers. Nor was one that signed for an invented witness of a host that is not below its parents. No count was wrong.

**Cause.** The querier only ignored a top relay that did the first. A parent dropped, in silence, any report whose signature it found false or lacked the keys to check.

**Fix.** A parent passes each such report up as rejected, with the route down to its sender. If it is signed, it convicts its signer. If not, the sender is named as an unproven forger, once routes that share no relay above it agree, as for droppers.
The querier looks at one report for each route, and no decoy can take that turn. One of a host that it does not know takes none. A genuine one of a host that is not on the route counts as a forgery, if the accused relay signed it. A child cannot call its own report rejected, and its accusations of its children have turns of their own.
A first attempt named only top relays. A second passed up one rejected report of each child, which a forger could spend on a harmless one.

**Test.** `crates/protocol/tests/fleet/forgers.rs`, which has the decoys, and also shows that one relay cannot get its children or its parent named. `a_relay_that_invents_a_witness_of_a_host_that_never_enrolled_is_named` is expected to fail.

**Cost.** A new kind of reply, which travels in datagrams of its own since relays of 0.2.0 drop it. Evidence gains `suspected_forgers` when there are any, and `verify` of 0.2.0 refuses that evidence. Two hostile parents can now get an honest relay named as an unproven forger, as they already could as a dropper.

**Checked.** Somebody else found that a relay with one stolen agent could get its honest parent named, while that parent had another version of the registry than those above it. That is fixed. Rejected reports use the same quota as other reports, so by reading they let a child send no more than before. A second check read that fix and ran the forgers' tests, and found nothing more.

**Still open.** A relay is not named for a witness of a host that never enrolled, which the querier takes for a new host, or for forgeries that it sends after using up its quota. Neither is ever counted.
