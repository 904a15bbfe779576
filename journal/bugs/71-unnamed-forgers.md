# 71. Two kinds of forger are never named

**State:** partly fixed

**How it showed.** A relay that sent invented witnesses under a false signature was named in none of 10 answers. Nor was one that signed for an invented witness of a host that is not below its parents. No count was wrong.

**Cause.** The querier only ignored a top relay that did the first. A parent dropped, in silence, any report whose signature it found false or lacked the keys to check.

**Fix.** A parent passes such a report up as rejected, with the route down to its sender. If it is signed, it convicts its signer. If not, the sender is named as an unproven forger, once routes that share no relay above it agree, as for droppers.
A first attempt named only top relays, which left the reproduction failing: its "top" relay is in the middle layer.

**Test.** `crates/protocol/tests/fleet/forgers.rs`, which also shows that one relay cannot get its children named.

**Cost.** A new kind of reply, which travels in datagrams of its own since relays of 0.2.0 drop it. Evidence gains `suspected_forgers` when there are any, and `verify` of 0.2.0 refuses that evidence. Two hostile parents can now get an honest relay named as an unproven forger, as they already could as a dropper.
A report of a host that the querier's registry lacks still names nobody, since relays may have a newer registry.

**Checked.** Somebody else ran the first reproductions, which pass, and found no route that one relay could write to get an honest one named. But a parent passes up only one rejected report of each child in a sweep, and a forger can use that up. `a_relay_that_invents_witnesses_is_named_even_if_it_first_sends_a_harmless_rejected_report` is expected to fail.

**Still open.** A relay below the top can escape being named for reports that its parents reject, by first sending a harmless one. Its forgeries are still dropped, and never counted.
