# The lab's tests, before and after the new core

Paths are under `crates/lab/`. One querier now sweeps for all, and it need not lead the ledger. So a test that struck the leader in order to strike the sweeping now strikes the sweeper. No limit, workload or seed changed.

## Renamed, with the sweeper in the leader's place

All are in `tests/interface/forwarding.rs`, except the last two, which are in `staleness.rs`.

| Before | Now |
|---|---|
| `the_other_queriers_leave_the_sweeping_to_the_leader` | `the_other_queriers_leave_the_sweeping_to_the_sweeper`. No sweep on trial is forgiven |
| `the_others_answer_when_the_leader_is_killed` | `the_others_answer_when_the_sweeper_is_killed` |
| `the_others_answer_when_the_leader_is_paused` | `the_others_answer_when_the_sweeper_is_paused` |
| `the_others_answer_when_the_leader_still_leads_but_cannot_reach_the_relays` | `the_others_answer_when_the_sweeper_cannot_reach_the_relays` |
| `a_question_leaves_a_deposed_leader_that_reaches_only_the_querier_that_asked` | `a_question_leaves_a_deposed_sweeper_that_reaches_only_the_querier_that_asked` |
| `every_querier_answers_when_the_leader_reaches_only_one_top_relay` | `every_querier_answers_when_the_sweeper_reaches_only_one_top_relay` |
| `a_leader_gives_way_when_the_only_top_relay_that_it_reaches_is_cut_from_a_store` | `a_sweeper_gives_way_when_the_only_top_relay_that_it_reaches_is_cut_from_a_store` |
| `a_leader_gives_way_for_one_store_although_more_hosts_than_it_has_are_down` | `a_sweeper_gives_way_for_one_store_although_more_hosts_than_it_has_are_down` |
| `a_leader_that_loses_one_small_store_gives_way_in_time_to_ask_again` | `a_sweeper_that_loses_one_small_store_gives_way_in_time_to_ask_again` |
| `a_leader_whose_links_fail_just_after_a_trial_saves_no_suspect_answer` | `a_sweeper_whose_links_fail_just_after_an_outage_saves_no_suspect_answer` |
| `every_querier_answers_when_the_leader_loses_the_relays_while_it_collects` | `every_querier_answers_when_the_sweeper_loses_the_relays_while_it_collects` |
| `only_the_next_leader_sweeps_for_the_open_questions_of_a_killed_leader` | `only_its_successor_sweeps_for_the_open_questions_of_a_killed_sweeper`. It counts takeovers and not elections, and forgives no trial. Three twins stop, freeze and cut off the sweeper |
| `the_other_queriers_copy_the_leaders_pace` | `the_other_queriers_copy_the_sweepers_pace` |
| `a_new_leader_never_says_that_dark_stores_are_heard` | `a_new_sweeper_never_says_that_dark_stores_are_heard` |
| `a_new_leader_never_says_that_hosts_are_on_which_fell_silent_after_the_last_answer` | `a_new_sweeper_never_says_that_hosts_are_on_which_fell_silent_after_the_last_answer` |

The tests in `late.rs`, `progress.rs` and `own_trouble.rs` find the sweeper in the same way, and keep their names. Those in `monitors.rs` and `monitor_health.rs` that killed the leader now kill the sweeper with it, as does `bench --kill-querier`. `check` aims at the two in turn.

## Changed, since no group is estimated any more

| Test | Before | Now |
|---|---|---|
| `a_census_or_groups_that_lack_hosts_fail_the_benchmark` | Some groups were counted and some estimated. Hidden hosts broke the promise about estimates | Over 100 groups are counted and named. With hidden hosts, every answer is wrong. A refusal, which a starved machine once gave, is no answer |
| The chart of `--by low` in `census.rs` | It said that it was an estimate | It has the three counts, and each range allows for the hosts on which `low` failed |

## The judges

- Groups were compared with the truth by size. Now every match must be in its own value's group. An answer that was not saved does not show that, so its groups are still compared by size.
- In the scoreboard, killing the sweeper no longer skips the wait for a successor. So `fleet/`'s scene of a new sweeper is harder than it was.
- `check` verifies evidence that names a newer registry at the end of its run, since the queriers now make versions by themselves.

## Known bugs

- `a_store_of_thousands_on_dsl_is_swamped_in_no_term` now passes in all its 32 terms, and is no longer expected to fail. Its twin with the direct path open still is.
- `witnesses_outlast_bursts_on_the_only_honest_route` came to pass on its own draw, and failed on 6 of 19 others. It now demands 40 draws, and is still expected to fail.
