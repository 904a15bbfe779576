# 10. A host that is 400 ms slower than its store is never counted

**State:** partly fixed

**How it showed.** Ten answers of ten were a `verified` 0 for a running match whose receipt came just after each answer. A primary relay could do the same with a queue on the uplink.

**Cause.** A lone missing host got 160 ms, and nothing remembered that it had come late.

**Fix.** A host that has needed more than the patience gets 1.5 s from then on, for its witness too. While two stores or more have such hosts, and in a leader's first ten sweeps, any other that should be running gets 660 ms, and neighbours that go missing together get nearly as long in any fleet. Being prompt does not clear that, since a relay could let it through for idle sweeps. A new leader knows of no slow hosts, so its first sweep gives everybody 1.5 s. None of this goes beyond a question's last moment. Remembering alone was tried first, but each host of the uneven fleet's slow 1% was then still missed once. A far store also gets three round trips for its witnesses, and not two. A second relay asks all the absent hosts of an open store in every sweep, since the primary alone could hide one that was back for 15 sweeps.

**Test.** `late_hosts.rs` and `a_primary_that_also_fills_the_uplink_hides_a_lone_match_only_once_and_it_is_allowed_for` in `patience_attacks.rs`, and `a_primary_cannot_hide_a_host_that_is_back_in_an_open_store_from_one_answer` in `primary_attacks.rs`, in `crates/protocol/tests/fleet/`. `a_host_that_is_late_for_the_first_time_is_counted`, `a_host_that_is_two_seconds_late_is_counted_in_the_end` and `two_of_three_relays_cannot_hide_a_host_that_is_back_from_one_answer` show what is left.

**Cost.** Half a second for each answer while some host has just crashed and two stores have slow hosts, which in a large, uneven fleet is always. With that wait for every missing host, the simulator's median at 40,000 agents with churn rose from 0.50 to 1.00 s on the uniform fleet. On the uneven it stayed at 1.5 s, and running hosts went unheard 5 times in place of 40. An open store's absent hosts are asked by two relays, and not one. Up to 1.3 s for a new leader's first answer, or while a stolen agent answers late.

**Checked.** The first fix gave every missing host 660 ms, and raised the limits of `a_host_that_has_just_died_is_listed_and_costs_little_time` and of a flow's unit test to match. Both limits are back, and the longer wait now needs a sign of slow hosts. A host that came back from a crash 1.4 s slow is never counted, since sweeps stop listening too soon (`so_is_one_that_has_been_very_late_ever_since_it_was_down`). Listening longer cured that, but failed the test that one silent store does not slow the pace, and was undone. The primary's hiding of absent hosts is fixed, with a test that failed first.

**Still open.** A host that is over 0.3 s slower than its store (0.7 s if the fleet has lately had other slow hosts) is left out of one answer before it is waited for. One that is over about 1.4 s slower (a little less if it has been down) is never counted, since its receipt and its witness would barely fit into 5 s. Both are listed as unheard, and the interval holds them. Two hostile relays of a store's three can hide a running host that is still recorded as off or away from every other answer, until it is heard or checks in, and the interval may not hold it.
