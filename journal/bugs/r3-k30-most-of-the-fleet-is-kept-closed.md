# Most of the fleet is kept switched off under `verified` answers

**State:** partly fixed

**Found by** a model reading the known issues against the promises.

**How it showed.** A flood from before opening time kept up to 88% of a fleet switched off for 90 minutes each morning, and all day in its first week. After two weeks it was learned as the stores' hours.

**Cause.** Each store was judged alone, with the allowances that one store needs: late staff, a change of the clocks, new hours. Nothing added the stores up.

**Fix.** Closed stores in which over 18% of the fleet is off are a crowd, and a crowd gets none of those allowances.

- It may be 15 minutes late. The hour for the clocks is given only until the store has been seen open at that time since any zone last set its clocks back.
- In its first week it is held to its other workdays.
- A missed opening is recorded as `Missed`, which counts as open for a crowd and so renews itself each week. Floods therefore teach nothing, even a few stores at a time. That takes hours which were kept in two weeks. With one, a model testing the fix found that a fleet installed on a Sunday was `suspect` on every later one.

**Test.** `a_fifth_of_the_fleet_is_flagged_as_soon_as_the_rest_has_opened_and_is_never_learned` and its neighbours in `crates/presence/tests/opening.rs`. Two honest fleets there, of 2,000 stores in five zones and of 200 that open together, are never suspect in 13 and 10 weeks with changes of the clocks. `opening.rs` in `crates/tallyproof/tests/fleet/` shows it on real processes.

**Cost.** A fifth of a fleet that really opens over 15 minutes late makes answers `suspect`, and in a fleet of five stores that is one store. So does a fifth that shortens its hours by over 90 minutes, until they are listed. Each row of the record gains a second list. With `Missed` in the first, a querier that had yet to be upgraded stopped following the hours.

**Still open.** A closed store and a flooded one both send nothing, so only an expectation tells them apart. Where there is none, the answer claims what both allow: its interval holds every switched-off host.
That leaves the first 15 minutes, or up to 30 with learned hours, holidays, and floods that begin in a fleet's first two weeks, which are learned. With learned hours it also leaves the first day and weekend (`it_is_flagged_on_a_fleets_first_saturday` is expected to fail), and 90 minutes in about five weeks a year, or after two flagged weeks of floods that end by then.

**Since then,** [a later rule](../whose-word-excuses-silence.md) has narrowed what was left, and replaced those tests.

No rule can flag the rest. A fifth of the fleet gives notice and then sends nothing on any path, whether its stores are closed or flooded. With no hours, to flag the flood is to flag every night, and every honest closing of 30% of the fleet. So such an answer stays `verified`, with the doubt `notices_alone` and every such host in its interval. Listing the stores' hours ends it.
