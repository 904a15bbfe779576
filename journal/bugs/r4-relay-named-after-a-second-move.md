# An honest relay is named when it moves twice in a day

**State:** fixed

**Found by** a model checking [the first fix](r3-k19-relay-named-after-a-move.md).

**How it showed.** A relay got a second new address within a day, and was named as an unproven dropper while its hosts still sent to the old one.

**Cause.** A move was excused once a day, so that a dropper could not renew the excuse.

**Fix.** Every move is excused, unless the sweeper has seen the relay fail since its last move, and has not seen it bring a witness. A dropper gains little by that, since one witness already clears its record.

**Test.** `an_honest_relay_that_moves_twice_in_a_day_is_not_named` in `crates/protocol/tests/fleet/wrongly_named.rs`. The two tests of droppers that move are unchanged, but for one's name.

**On real programs.** One of three relays was enrolled again at a new port, twice, and a firewall kept its hosts from the second. The old programs named it, and the new ones did not.

**Cost.** A dropper that passes one witness and then moves is not named for a check-in period. Before, it had to pass one in every third sweep.

**Why no more is possible.** A relay that moves again before any host has followed it has brought nothing since the first move, just like a dropper that keeps moving. It is named, unproven, until it brings a witness.
