# An honest relay is named after a restart, or after it moves

**State:** fixed

**Found by** a model reading the known issues against the promises.

**How it showed.** A querier that started just after a store got another relay named that relay as an unproven dropper. Any querier did so after a relay changed its address.

**Cause.** Changes of paths were noted only as a running querier saw them, and changes of address not at all.

**Fix.** They are noted as the amendments are replayed, whose versions are times, so a querier that starts finds the same waits as one that ran. A recent snapshot may have swallowed any change, and counts as all. A relay's change of address is excused once a day, so a dropper cannot renew it.

**Test.** `a_querier_that_starts_just_after_a_move_does_not_name_the_new_relay` and the test after it, in `crates/protocol/tests/fleet/wrongly_named.rs`.

**Cost.** A dropper can put off its naming by one check-in period a day. A querier that starts within a period of a snapshot names none for lost witnesses until that period is over. An honest relay that moves twice in a day is still named the second time.

**Since then,** [a working relay is excused every move](r4-relay-named-after-a-second-move.md).
