# Answers are `suspect` while many hosts switch off in one instant

**State:** open for agents of 0.2.1, and for hosts whose direct path is blocked. The others now give notice [in one datagram](../farewells.md).

**Found by** a model measuring [a day at full size](../opening-hours.md#a-day-at-full-size).

**Cause.** A host stops answering before it gives notice, since a later receipt would end that notice. `fault switch-off` silences all its hosts at once, and their notices are saved at about 3,000 a second. Until then they are unheard, just as hidden hosts are.

**Measured.** Three stores in ten of 400,000 uneven hosts closed, by [this method](r3-k47-a-list-spoils-answers.md).

| Seed | Closing | Verified, until 3 s after it |
|---|---|--:|
| 71001 | All at once, with notices for 43 s | 7 of 39 |
| 71011 | 3,000 hosts at a time, over 70 s, twice | 62 of 62, and 61 of 61 |

At `482f67fe`, on [three more seeds](../full-size-after-the-fixes.md#a-days-events), 169 of 170 were verified while hosts switched off 3,000 at a time, and 124 of 125 while they switched on together. Both misses were `suspect`, for lack of a witness. Closing all at once was not run again.

No rule of the sweep can mend it. Until a notice comes, the querier has the same bytes as from relays that hide 30% of the fleet, which must be `suspect`. And an agent tries for only 3 s, so outside the lab most of those notices would never come.

**Test.** `answers_are_verified_while_the_notices_of_hosts_that_stopped_together_come_in` in `crates/protocol/tests/fleet/outages.rs` has notices that come over HTTPS, and is expected to fail.
