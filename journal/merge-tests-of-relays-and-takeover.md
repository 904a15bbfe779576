# Tests of relays, pings and takeover that the merge changed

Trials are gone: queriers now compare their pings all the time, and a successor resumes the open sweeps. These tests of `protocol/tests/fleet/pings.rs` read the state that only trials kept.

| Test | Successor |
|---|---|
| `a_querier_doubts_its_reach_while_its_link_passes_pongs_and_few_replies` | `a_querier_is_in_trouble_while_its_link_passes_pongs_and_few_replies`, with the same scene |
| `a_spell_of_trouble_ends_with_a_calm_sweep_that_is_no_trial` | `a_spell_of_trouble_ends_with_a_sound_sweep`, without the step that was a trial |
| `hosts_that_switch_off_during_a_sweep_are_no_reason_for_a_trial` | `hosts_that_switch_off_during_a_sweep_are_no_trouble`, with the same scene |
| `one_poor_answer_is_a_reason_for_a_trial_if_a_top_relay_is_out_of_reach`, `..._while_every_ping_is_answered`, `a_querier_doubts_its_reach_well_before_it_gives_a_poor_answer` | `one_poor_answer_is_trouble_whether_it_lacks_receipts_or_witnesses`. It no longer demands notice 300 ms before the answer, which was for a trial to start in time |
| `a_busy_querier_whose_link_narrows_doubts_its_reach_in_time_to_ask_again` | `takeover::a_link_that_is_too_narrow_for_the_load_shows_as_lost_pings` |
| `a_top_relay_cannot_mask_a_full_link_with_copies_in_the_names_of_the_others` | Copies are no longer counted, and pongs are authenticated: `pongs_that_are_replayed_forged_or_meant_for_another_querier_count_for_nothing` |
| `one_withheld_witness_is_a_reason_for_a_trial_only_if_a_top_relay_is_out_of_reach`, `a_small_store_that_is_lost_with_a_top_relay_begins_a_spell`, `it_is_a_reason_for_a_trial_while_the_store_is_still_sought`, `a_store_that_is_still_sought_counts_against_the_querier_only_with_a_lost_top_relay`, `a_top_relay_that_has_only_just_gone_out_of_reach_was_not_lost_throughout_a_trial` | One lost top relay now moves the sweeps, whatever any answer lacks. `takeover::a_lost_top_relay_shows_in_the_queriers_reach_within_a_second`, and the tests of `succession` |
| `a_sweep_on_trial_soon_shows_whether_the_hosts_that_an_answer_lacked_are_back`, `a_trial_waits_for_no_dead_host` | None. They timed the trial itself |

Elsewhere:

| Test | Now |
|---|---|
| `a_few_top_relays_can_neither_fake_a_full_link_nor_hide_one`, a unit test of counted copies | The same name in `takeover.rs`, on a whole fleet and the loss of pings |
| The seven of `relay/budget.rs` | Kept, beside the draft's three. `busy` now spends 5 s of the budget, and not 1 s, since a queue cuts the rate only while the budget is used up, and those tests time seven requests one after another |
| `a_top_relay_that_is_behind_with_its_work_is_not_named_until_it_dies` | `..._until_it_drops`. Its first half is unchanged. A dead relay is now [shown as down and gone round](healing.md#who-is-named), and `healing.rs` demands that it is not named. So in the second half the relay catches up, and drops all but its pongs. It must be named in the same 6 s |
| The draft's `drawn_attacks.rs` | A question that goes ahead of the queue, as a monitor's does, stands in for each check. `nor_does_any_on_extra_paths` is `no_plan_hides_a_match_or_gets_an_honest_relay_named_on_extra_paths` |
