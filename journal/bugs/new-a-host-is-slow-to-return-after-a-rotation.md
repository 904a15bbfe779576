# A host that was cut off when a rotation began is slow to be heard again

**State:** open

**How it showed.** In the audit (seed 8802, promise D67) a host had no UDP for 100 s, and a rotation of the keys began 3 s before that ended. The host got the new keys 14.6 s after UDP was back, and was unheard until then. Answers listed it as unheard, and every verified interval held the truth.

**Cause.** Two waits come in turn. A relay's welcome tells a host that it lacks keys, and after a long outage its hellos to each relay are up to 12.5 s apart. The host then checks in for the keys. But it has been checking in because it had no link, with a pause that doubles to about 30 s, or more if thousands have none, and the welcome only cuts that pause to 10 s. In a fleet of over 20,000 hosts that limit is 1 s for each 2,000. The record does not show how the 14.6 s were split, but the first wait alone cannot explain them. The second is known from reading `StoreConfigUpdater::update`.

**Fix.** None was tried, since it was found last. A host might say hello at once when a relay sends it a sweep that it cannot open, and its first welcome after an outage might end the pause between check-ins. Both need a limit, or a lying relay, or a region that comes back at once, could flood the queriers.

**Test.** `hosts_that_were_cut_off_during_a_rotation_are_heard_within_seconds_of_their_return` in `crates/protocol/tests/fleet/rotation.rs` is expected to fail. It shows the first wait, in virtual time.

**Cost.** None.

**Still open.** A host that was cut off from its relays when a key rotation began can stay unheard after it is back: for 15 s in one audit. The timers allow about 23 s, about 50 s in a large fleet, and minutes if many thousands were cut off together. Answers list it as unheard meanwhile.
