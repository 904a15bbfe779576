# A relay that drops witnesses is not named while it answers no pings

**State:** fixed

**Found by** a model reading [the rules for dead relays](../healing.md#who-is-named).

**How it showed.** A store's primary relay brought its receipts in every sweep, withheld all witnesses, and ignored pings. It was shown as down, and never named.

**Cause.** Only a pong showed that a relay was running.

**Fix.** Receipts show it too, if they come in a sweep that began after the relay's last failure. A top relay can write any route on a reply, so that takes two routes which share no relay above it. Such a relay gets the three excuses of one that has just come back.

**Test.** `a_relay_that_brings_only_receipts_is_named_although_it_answers_no_pings` and `a_dead_relay_is_not_named_for_receipts_that_one_top_relay_says_it_has_brought`, in `crates/protocol/tests/fleet/wrongly_named.rs`.

**Cost.** A sweep keeps the set of routes that have brought receipts.

**Why no more is possible.** A dropper that brings no receipts either sends the querier nothing, which is what a dead relay sends. It is shown as down, and its stores get other paths.
