# A narrow question is `verified` while relays drop an eighth of the fleet

**State:** fixed

**Found by** [the audit's row B11](../audit-of-the-merge.md), and a model measuring at full size, where 77 of 77 were.

**Cause.** Silence outside a question's scope counted once it was over a tenth of the fleet, but only if the question had waited for it. The question stopped waiting as soon as relays had brought 82% of the running hosts.

**Fix.** It waits until they have brought 90%. Stores that were slow in their last sweep or two are left out of that until they have had as long. Otherwise four slow stores of 30 took a narrow question from 0.36 to 0.61 s, and going by their usual round trip, which is learned slowly, to 0.43 s. Relays that first slow their stores so gain a sweep or two, for under 18% of the fleet. The same tenth stops lookups and starts probes. Carrying the last sweep's finding forward was not built, since it would miss the first answers, and a successor would lack it.

**Cost.** A narrow question waits for 90% of the running hosts, and is `suspect` from the first answer when over a tenth have crashed.

**Test.** `a_question_about_one_store_is_suspect_from_the_first_while_an_eighth_is_dropped` in `crates/protocol/tests/fleet/narrow_questions.rs`.

`decoys_outside_a_questions_scope_do_not_crowd_out_its_matches` demanded `verified` with a sixth of the fleet hidden, which is this bug. That scene now demands `suspect` with the same exact count. The old name demands `verified` with a fifteenth hidden, which is still over three times the direct path's bound.

`a_few_slow_stores_do_not_delay_a_stream_of_questions_about_another` slowed 13% of the fleet just as its stream began, and allowed the mean wait 10% more. It now takes 11% more, since in the first sweeps a slow eighth and a dropped one send the same. So it is expected to fail. It missed the limit on two of six draws, and therefore plays up to 16 seeds. `a_few_stores_that_were_just_slow_do_not_delay_a_stream_of_questions_about_another` asks one question first, and keeps the limit.

**What stays.** A lookup is `verified` for up to 2 s after the hiding begins. Every host in its scope has signed, with no relay, so its count is right. Only a sweep can show hiding, and to wait for one would end lookups.
