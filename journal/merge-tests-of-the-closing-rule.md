# Tests of load and waiting, when the timing core was merged

All are in `crates/protocol/tests/fleet`. Trials are gone: queriers now compare how their pings fare, and the one that is outdone gives way. Every test that is not listed here is as it was, including those that the draft had loosened in `congestion.rs` and `greedy_analysts.rs`.

| Was, in `overload.rs` | Now | Why |
|---|---|---|
| `a_leader_whose_own_link_is_too_narrow_for_the_load_goes_on_asking_for_trials`, and the expected failure `so_does_the_leader_of_a_large_fleet` | `a_link_that_is_too_narrow_for_the_load_shows_as_lost_pings`, in `takeover.rs` | It has the same two fleets and links. Over half of the pings must be lost or late, which moves the sweeps, unless the questions are answered. |
| `a_few_late_witnesses_start_no_trial_in_a_fleet_that_has_no_room_for_one` | `a_few_late_witnesses_cost_no_answer_in_a_fleet_that_is_near_its_limit` | The scene, and the demand that every answer is verified, are the same. |
| `a_store_that_is_lost_with_a_top_relay_starts_one_there_only_if_it_stays_lost` | `a_busy_sweeper_that_has_lost_a_top_relay_says_so_to_the_other_queriers` | Losing the top relay is now enough, whatever becomes of the store. To find that out costs no sweep, so nothing needs sparing. |
| `answers_that_are_saved_as_suspect_start_one_however_late_the_other_replies_are`, and the expected failure `such_answers_start_one_on_every_seed` | `a_sweeper_whose_own_slow_link_spoils_its_answers_says_that_most_pings_are_lost` | The scene is the same. It must hold at every ping and on six seeds of six, where two of six did. |
| One line of `overload_with_requests_that_cost`, that no trial is wanted | Removed | There is no trial to add to the load. |

Three expected failures now pass as they are: `they_are_suspect_on_no_seed` and `nor_are_those_that_are_too_many_for_one_machine` in `overload.rs`, and `each_costs_that_little_on_every_seed` in `throughput.rs`.

## Unit tests of code that is gone

| Was | Now |
|---|---|
| `a_few_top_relays_can_neither_fake_a_full_link_nor_hide_one`, in `sweep/strain.rs` | A full link now shows in the median top relay's pongs. `neither_a_slow_fleet_nor_one_top_relay_makes_the_queriers_own_link_look_bad` in `takeover.rs` covers the faking. |
| `a_part_is_waited_for_by_how_many_hosts_it_lacks_and_no_longer_than_an_outage`, in `sweep/flow/tests.rs` | `…_no_longer_than_the_long_patience` in `sweep/patience.rs`, with the new rule's times. |
| `no_news_extends_the_wait_beyond_the_last_moment`, `a_part_is_timed_by_its_median_host` and `resting_hosts_are_waited_for_again_once_most_of_them_are_back` | The same names, in `sweep/patience.rs`. |
| `an_order_is_first_repeated_when_its_reply_is_late_and_then_ever_more_slowly` | `a_try_is_first_repeated_…` in `timing/retry.rs`. |
| `the_more_flows_lack_something_the_less_often_each_repeats` | The same name in `sweep/survey.rs`, with `the_longer_the_queue_the_less_often_a_try_is_repeated` in `timing/retry.rs`. |
| `a_missing_host_is_still_asked_after_the_wait_for_it_has_ended` | The same name in `waiting.rs`, on a whole fleet. |

## On other draws

These pass on their own draws, unchanged. With `RESEED` from 1 to 20 they sometimes fail, and none of those failures was traced. No answer in them was wrong.

| Test | Draws that fail | How |
|---|--:|---|
| `a_link_that_narrows_is_not_overrun_and_is_used_in_full_once_it_widens` | 5, and [18 with the old core](bugs/failures-on-other-draws.md) | The link's queue overflows |
| `a_stolen_agents_false_echoes_do_not_slow_its_store` | 2 | The store is 10% and 15% slower, where under 10% is allowed |
| `a_relay_that_dies_in_any_layer_delays_one_sweep_at_most` | 2 | A later sweep is up to 48 ms over its limit |
