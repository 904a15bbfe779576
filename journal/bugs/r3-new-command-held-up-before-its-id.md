# A command that was held up before it had an ID undid a later change

**State:** fixed

**Found by** a model testing clients and connectors.

**How it shows.** A frozen querier or an outage delayed `list publish` or `host revoke`. It then replaced a newer list, or revoked the host's replacement.

**Cause.** Its change ID dated from after the delay.

**Fix.** A client that has been held up gives its age when it asks for an ID, and takes no other. Each change notes the queriers' agreed time, and such an ID yields to any change of the same thing since the command began. A revocation spares a host that has joined since then.

**Cost.** That case goes by the clocks, with 250 ms of slack. A delay of under 5 s, or 1 s if it took another querier, still counts as none. A revocation that waits through a restore may have to be given again.

**Test.** `a_change_that_is_held_up_before_it_has_an_id_yields_only_to_a_later_one` and `a_revocation_that_is_held_up_before_it_has_an_id_spares_the_replacement`, in `crates/tallyproof/tests/fleet/changes.rs`.
