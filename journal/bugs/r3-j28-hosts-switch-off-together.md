# Answers are `suspect` while many hosts switch off in one instant

**State:** open.

**Found by** a model measuring [a day at full size](../opening-hours.md#a-day-at-full-size).

**Cause.** A host stops answering before it gives notice, since a later receipt would end that notice. `fault switch-off` silences all its hosts at once, and their notices are saved at about 3,000 a second. Until then they are unheard, just as hidden hosts are.

**Measured.** Three stores in ten of 400,000 uneven hosts closed, by [this method](r3-k47-a-list-spoils-answers.md).

| Seed | Closing | Verified, until 3 s after it |
|---|---|--:|
| 71001 | All at once, with notices for 43 s | 7 of 39 |
| 71011 | 3,000 hosts at a time, over 70 s, twice | 62 of 62, and 61 of 61 |

At `482f67fe`, on [three more seeds](../full-size-after-the-fixes.md#a-days-events), 169 of 170 were verified while hosts switched off 3,000 at a time, and 124 of 125 while they switched on together. Both misses were `suspect`, for lack of a witness. Closing all at once was not run again.

**Not built.** An agent could go on answering until a querier is ready for its notice. But it has 3 s to stop, in which about a tenth of those notices fit. One notice for a whole store would fit, and needs a host that may speak for the others.

No rule of the sweep can mend it. Until a notice comes, the querier has the same bytes as from relays that hide 30% of the fleet, which must be `suspect`. So the word has to come sooner. One datagram from each host, over the path with no relay, would need no signature and no disk. It is a new message on agents' links, and the sweeper would have to hold it against replays until the notice is saved.

Quicker batches would not do: at 0.8 ms each, 120,000 notices take the queriers 96 CPU-seconds.

**Test.** `answers_are_verified_while_the_notices_of_hosts_that_stopped_together_come_in` in `crates/protocol/tests/fleet/outages.rs` is expected to fail.
