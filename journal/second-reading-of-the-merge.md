# A second reading of the merge

A model that wrote none of the merge read it. The rule was that every test which passed before passes unchanged, or has a successor as strict. It listed the tests on both sides with a script, and read each hunk that removes or changes a line of a test, a test's helper or a lab's judge. Of 2,563 tests, 87 have lost their names. No test that passed is now expected to fail, or ignored.

## Tests that had become weaker

| Test | What it had lost | What was done |
|---|---|---|
| `a_querier_doubts_its_reach_while_its_link_passes_pongs_and_few_replies` | Its outcome. The successor checked a signal that only monitors read. A sweeper that got its pongs and 1% of its replies kept the role for ever | `a_sweeper_whose_link_passes_pongs_and_few_replies_is_outdone` showed it. A sweeper that misses most hosts now gives way |
| The two tests of a link that narrows to 10 kB/s | Their scene, their limit of 2.4 s, and the relay that masks it | Written again in `takeover/own_link.rs`. They passed on four draws of four |
| `a_leader_whose_own_link_is_too_narrow_for_the_load_goes_on_asking_for_trials` | The signal could come in the first 4 s and then stop | The first 4 s no longer count |
| `a_group_whose_witnesses_are_all_withheld_is_allowed_for` | It had the draft's `not_awaited > 0`, which nearly any large answer meets. The old assertion fails, since groups no longer wait for every witness | It demands exact counts. Where every match must sign, it demands the ten withheld hosts |
| `a_patient_call_tells_of_and_outlasts_a_freeze_that_deposes_the_leader` | The freeze ended with the election, perhaps before any silence | It lasts 1 s longer |
| `a_top_relay_that_is_behind_with_its_work_is_not_named_until_it_dies` | Nothing was demanded of that relay once it was dead. By design it is no longer named | A new test demands that it is shown as down, in the same 6 s |
| The samples of seal 2 and report 2 | They were deleted, though saved evidence holds them | They are back, byte for byte |
| `tallyproof-lab check`, the benchmark's killed leader, the lab's monitors, and the audit | They were unchanged, and so struck the ledger's leader, which need no longer sweep | Both now strike the sweeper too. The audit's checks were read again, and its scenes were not |

The last row is the lesson: a test can grow weaker with no line changed, when a word changes its meaning.

## Changes that stand

| Change | Why it stands |
|---|---|
| `busy` in the budget's tests spends 5 s, and not 1 s | A queue now cuts the rate only if the request left while the budget was used up. `a_queue_lowers_the_rate_once_and_a_long_link_does_not` demands the cut after a burst of 0.1 s |
| Packages in another case, in `spellings.rs` | The old assertions demanded a false no. The new ones demand the yes |
| The lab's tests of forwarding, staleness, late records and progress | They strike or avoid the sweeper, with the same scenes and limits. Two forgive less than they did |
| The lab's census and benchmark, and the console's groups | They demand exact counts where estimates did |
| The unit tests of waiting and retrying | They pin the new rule's times. The tests of whole fleets have their old limits |
| The Python tests | They moved into the package, with the same rejections |

**One loss has no successor.** A poor answer used to be noticed 300 ms early, so that another querier could try before it was given. If the sweeper's own link passes pings and loses the witnesses, or a few stores, it now [hands over](takeover.md#poor-answers) 3 s after its second poor answer. That rule came after this reading. Until then its answers are `suspect` where another querier's would be `verified`. They say what they lack, so none is wrong.

## Reading for false answers

| Where | Found |
|---|---|
| Hunts: `cleared` | A match that was revoked counted as cleared, though it never said no. Mended, with a test |
| Hunts: the start | It waited 1 s for a registry that takes 3 s to come into force, and went on regardless. So a host that had just enrolled was left out, and the hunt closed as all answered. Mended, with a test |
| Hunts: hosts that the registry lacks | Expired hosts were left out in silence. They now count as failed, and no hunt starts while the registry may lack hosts |
| A sweeper that does not lead, and resumed sweeps | Nothing, in the sync, runs, notices, outsiders, earlier matches, indicators and lists |
| Groups with unheard, failed, doubted or too old hosts | Nothing. Each widens every group's interval |
| A list that is known in part | Nothing |

This was reading, and no search by machine. The earlier fixes were followed through the closing rule, the direct path, receipts, late records and the sweeper's standing. Those in the relays, the agent and the pace rest on their unchanged tests alone.

## The later changes

Another model, which wrote none of the tests, read those that changed from `d44aa4f6` to `f608c86b`, and four earlier ones. It ran none.

| Test | Verdict |
|---|---|
| `after_a_restore_a_host_does_not_answer_from_the_rule_that_a_name_had_before` | Stricter, once mended. It had come to accept a run in which the host got the new rule before any question, and so tested nothing. It now sets that scene up to three times, and must see the host fail. Any no, in any try, fails the test |
| `random_restores.rs`: holidays | As strict as the product allows, once mended. It had excused the loss of what had passed of a cancelled holiday in every run. Now it does so only if a quarter of an hour began during the test, or in the minute before, since the queriers then delete those rows |
| `random_restores.rs`: strays | As strict. It allows a stray for each successor, and compares the rest. `restored_runs.rs` demands the doubt that those bring |
| `random_restores.rs` and `random_upkeep.rs`: hunts and runs | Stricter. They reach three more tables, and draw no more random numbers. A lost hunt must be named |
| `kill_leader_and_sweeper`, in the lab's monitors | As strict as before the merge. Both roles lose their memory, though in turn if they are apart. The kill in mid-call is as it was then |
| `witnesses_outlast_bursts_on_the_only_honest_route` | Still expected to fail. It demands 40 draws, among them its own, and expects the same fault with any number of hosts |
| The simulator's other seeds | The same draw and the same demand. `a_stores_last_relay_brings_enough_witnesses_on_five_draws_of_six` is new, and allows only `suspect` |
| `a_census_or_groups_that_lack_hosts_fail_the_benchmark` | As strict. Every answer must be judged wrong, and there must be one. Only refusals are passed over. The count alone can make an answer wrong, but `group_tests.rs` shows that the judge sees wrong groups |
| `hosts_that_are_down_soon_get_only_two_calls_in_a_sweep` | Stricter. It has the same scene and seed, and allows two where it allowed three |
| `virtual_machines.rs` | Only a function's arguments changed. The six tests of `restored_runs.rs` are new |

## Every name that is gone

| Was | Successor |
|---|---|
| `the_other_queriers_leave_the_sweeping_to_the_leader` | The same, with *sweeper* for *leader* |
| `the_others_answer_when_the_leader_is_killed` | The same, with *sweeper* for *leader* |
| `the_others_answer_when_the_leader_is_paused` | The same, with *sweeper* for *leader* |
| `the_others_answer_when_the_leader_still_leads_but_cannot_reach_the_relays` | `the_others_answer_when_the_sweeper_cannot_reach_the_relays` |
| `a_question_leaves_a_deposed_leader_that_reaches_only_the_querier_that_asked` | The same, with *sweeper* for *leader* |
| `every_querier_answers_when_the_leader_reaches_only_one_top_relay` | The same, with *sweeper* for *leader* |
| `a_leader_gives_way_when_the_only_top_relay_that_it_reaches_is_cut_from_a_store` | The same, with *sweeper* for *leader* |
| `a_leader_gives_way_for_one_store_although_more_hosts_than_it_has_are_down` | The same, with *sweeper* for *leader* |
| `a_leader_that_loses_one_small_store_gives_way_in_time_to_ask_again` | The same, with *sweeper* for *leader* |
| `a_leader_whose_links_fail_just_after_a_trial_saves_no_suspect_answer` | `a_sweeper_whose_links_fail_just_after_an_outage_saves_no_suspect_answer` |
| `every_querier_answers_when_the_leader_loses_the_relays_while_it_collects` | The same, with *sweeper* for *leader* |
| `only_the_next_leader_sweeps_for_the_open_questions_of_a_killed_leader` | `only_its_successor_sweeps_for_the_open_questions_of_a_killed_sweeper` |
| `the_other_queriers_copy_the_leaders_pace` | The same, with *sweeper* for *leader* |
| `a_new_leader_never_says_that_dark_stores_are_heard` | The same, with *sweeper* for *leader* |
| `a_new_leader_never_says_that_hosts_are_on_which_fell_silent_after_the_last_answer` | The same, with *sweeper* for *leader* |
| `the_lead_goes_to_no_querier_that_is_lossy_too_less_fit_or_stopping` | `the_lead_goes_to_no_querier_that_is_lossy_too_or_stopping` |
| `a_call_runs_at_the_leader_and_the_leader_is_told_to_do_its_own_work` | `a_call_runs_at_the_querier_that_it_names_once_that_has_a_handler` |
| `a_call_does_not_wait_for_a_leader_to_be_elected` | `two_queriers_call_and_tell_each_other_with_no_leader` |
| `a_patient_call_tells_of_and_outlasts_a_freeze_that_deposes_the_leader` | `a_call_outlasts_a_freeze_that_deposes_the_leader` |
| `a_leader_that_is_slow_or_busy_gets_no_rival` | The same, with *sweeper* for *leader* |
| `a_querier_waits_briefly_for_a_leader_and_then_sweeps_alone` | `a_querier_sweeps_alone_if_it_has_no_sweeper_or_no_other_follows_one_that_fails` |
| `a_leader_that_has_been_replaced_gets_a_moment_and_may_still_answer_first` | `a_second_verified_does_not_replace_a_first_suspect_that_had_its_time` |
| `an_answer_that_a_handover_cut_short_is_passed_on_and_given_only_if_it_is_verified` | `relays_cannot_hide_from_the_successor_a_match_that_they_have_seen_testify` |
| `a_leader_that_froze_in_mid_sweep_blames_no_host_for_that` | The same, with *sweeper* for *leader* |
| `the_answer_that_a_leader_froze_with_is_given_even_if_the_next_falls_silent_too` | The same, with *sweeper* for *leader* |
| `a_querier_that_is_back_in_touch_after_sweeping_alone_asks_the_leader` | The same, with *sweeper* for *leader* |
| `a_question_is_answered_even_if_its_leader_is_lost_for_good_late_in_an_outage` (was expected to fail) | `an_outage_is_reported_however_late_in_the_question_its_sweeper_is_lost` |
| `what_a_leader_found_before_it_gave_way_is_not_replaced_by_a_verified_answer` (was expected to fail) | `a_second_verified_does_not_replace_a_first_suspect_that_had_its_time` |
| `a_part_is_waited_for_by_how_many_hosts_it_lacks_and_no_longer_than_an_outage` | `a_part_is_waited_for_by_how_many_hosts_it_lacks_and_no_longer_than_the_long_patience` |
| `an_order_is_first_repeated_when_its_reply_is_late_and_then_ever_more_slowly` | `a_try_is_first_repeated_when_its_reply_is_late_and_then_ever_more_slowly` |
| `hosts_that_are_down_soon_get_only_one_request_in_a_sweep` | `hosts_that_are_down_soon_get_only_two_calls_in_a_sweep` |
| `many_matches_are_grouped_by_estimate_and_by_store_exactly` | `many_matches_are_grouped_exactly_down_to_one_host` |
| `every_witness_of_a_question_is_one_size_and_only_groups_make_that_larger` | `every_receipt_and_witness_of_a_question_is_one_size_and_no_value_shows` |
| `a_relay_that_changes_or_strips_a_value_is_convicted_and_the_groups_stand` | `a_relay_that_changes_a_seal_or_adds_a_value_to_it_is_convicted_and_the_groups_stand` |
| `a_group_that_is_all_in_one_slow_store_is_not_left_out_of_the_sample` | `a_group_that_is_all_in_one_slow_store_is_counted_and_named` |
| `a_leader_whose_own_link_is_too_narrow_for_the_load_goes_on_asking_for_trials` | `a_link_that_is_too_narrow_for_the_load_shows_as_lost_pings` |
| `so_does_the_leader_of_a_large_fleet` (was expected to fail) | `a_link_that_is_too_narrow_for_the_load_shows_as_lost_pings` |
| `a_few_late_witnesses_start_no_trial_in_a_fleet_that_has_no_room_for_one` | `a_few_late_witnesses_cost_no_answer_in_a_fleet_that_is_near_its_limit` |
| `a_store_that_is_lost_with_a_top_relay_starts_one_there_only_if_it_stays_lost` | `a_busy_sweeper_that_has_lost_a_top_relay_says_so_to_the_other_queriers` |
| `answers_that_are_saved_as_suspect_start_one_however_late_the_other_replies_are` | `a_sweeper_whose_own_slow_link_spoils_its_answers_says_that_most_pings_are_lost` |
| `such_answers_start_one_on_every_seed` (was expected to fail) | `a_sweeper_whose_own_slow_link_spoils_its_answers_says_that_most_pings_are_lost` |
| `a_querier_doubts_its_reach_while_its_link_passes_pongs_and_few_replies` | `a_sweeper_whose_link_passes_pongs_and_few_replies_is_outdone` |
| `a_sweep_on_trial_soon_shows_whether_the_hosts_that_an_answer_lacked_are_back` | None: it tested trials themselves |
| `a_busy_querier_whose_link_narrows_doubts_its_reach_in_time_to_ask_again` | `a_busy_sweeper_whose_link_narrows_is_outdone_in_time_to_ask_again` |
| `one_poor_answer_is_a_reason_for_a_trial_if_a_top_relay_is_out_of_reach` | `one_poor_answer_is_trouble_whether_it_lacks_receipts_or_witnesses` |
| `one_poor_answer_is_a_reason_for_a_trial_while_every_ping_is_answered` | `one_poor_answer_is_trouble_whether_it_lacks_receipts_or_witnesses` |
| `a_querier_doubts_its_reach_well_before_it_gives_a_poor_answer` | `one_poor_answer_is_trouble_whether_it_lacks_receipts_or_witnesses` |
| `one_withheld_witness_is_a_reason_for_a_trial_only_if_a_top_relay_is_out_of_reach` | `a_lost_top_relay_shows_in_the_queriers_reach_within_a_second` |
| `a_spell_of_trouble_ends_with_a_calm_sweep_that_is_no_trial` | `a_spell_of_trouble_ends_with_a_sound_sweep` |
| `a_small_store_that_is_lost_with_a_top_relay_begins_a_spell` | `a_sweeper_that_loses_one_small_store_gives_way_in_time_to_ask_again` |
| `it_is_a_reason_for_a_trial_while_the_store_is_still_sought` | `a_sweeper_that_loses_one_small_store_gives_way_in_time_to_ask_again` |
| `a_store_that_is_still_sought_counts_against_the_querier_only_with_a_lost_top_relay` | `a_lost_top_relay_shows_in_the_queriers_reach_within_a_second` |
| `a_top_relay_that_has_only_just_gone_out_of_reach_was_not_lost_throughout_a_trial` | None: it tested trials themselves |
| `hosts_that_switch_off_during_a_sweep_are_no_reason_for_a_trial` | `hosts_that_switch_off_during_a_sweep_are_no_trouble` |
| `a_trial_waits_for_no_dead_host` | None: it tested trials themselves |
| `a_group_whose_witnesses_are_all_withheld_is_allowed_for` | `a_group_whose_witnesses_are_all_withheld_is_counted` |
| `a_top_relay_that_is_behind_with_its_work_is_not_named_until_it_dies` | `a_top_relay_that_is_behind_with_its_work_is_not_named_until_it_drops` and `a_top_relay_that_was_behind_with_its_work_is_shown_as_down_within_6_s_of_dying` |
| `the_leader_gives_way_to_the_querier_that_reaches_most` | `a_sweeper_that_reaches_the_fleet_badly_hands_over_to_the_fittest_in_under_a_second` |
| `a_querier_that_is_ahead_only_briefly_is_not_given_the_lead` | `a_brief_lead_moves_nothing` |
| `trials_grow_rarer_while_the_doubt_lasts_and_start_afresh_after_it` | None: it tested trials themselves |
| `every_querier_gets_a_trial_although_the_nearest_always_offer_first` | None: it tested trials themselves |
| `a_leader_with_a_faulty_link_holds_a_poor_answer_until_the_trial_has_ended` | None: it tested trials themselves |
| `an_answer_is_not_refused_while_the_leader_draws_level_with_a_trial` | None: it tested trials themselves |
| `an_answer_is_not_refused_while_the_leader_takes_a_second_to_draw_level_with_a_trial` (was expected to fail) | None: it tested trials themselves |
| `a_trial_refutes_only_an_answer_that_lacks_what_it_has_brought` | None: it tested trials themselves |
| `hosts_that_come_back_just_after_a_poor_answer_do_not_move_the_lead` | None: it tested trials themselves |
| `the_lead_moves_once_the_leaders_own_sweep_has_had_its_time_and_lacks_about_as_many` | None: it tested trials themselves |
| `hosts_that_everybody_loses_after_a_trial_has_heard_them_do_not_move_the_lead` | None: it tested trials themselves |
| `hosts_that_everybody_loses_just_after_another_outage_do_not_move_the_lead` (was expected to fail) | None: it tested trials themselves |
| `a_trial_does_not_stay_ahead_if_its_querier_hangs_up_before_it_is_judged` | None: it tested trials themselves |
| `a_verified_answer_gives_a_trial_none_of_its_time_for_saving` | None: it tested trials themselves |
| `a_leader_that_finds_a_store_lost_only_after_the_trial_does_not_finish_its_own_sweep` | None: it tested trials themselves |
| `a_leader_that_gave_way_does_not_pause_longer_between_trials_when_it_leads_again` | None: it tested trials themselves |
| `trouble_that_is_new_or_far_worse_ends_the_pause_after_a_trial` | None: it tested trials themselves |
| `a_trial_does_not_vouch_for_a_store_that_is_lost_with_a_top_relay_that_it_reached` | None: it tested trials themselves |
| `relays_that_hide_from_each_leader_in_turn_move_the_lead_ever_more_rarely` | `relays_that_hide_from_each_sweeper_in_turn_move_the_role_ever_more_rarely` |
| `relays_that_let_a_sweep_through_between_moves_of_the_lead_move_it_ever_more_rarely` (was expected to fail) | None: it tested trials themselves |
| `a_leader_that_hears_nobody_gives_way_for_that_alone_only_if_no_trial_is_offered` | `a_fleet_that_no_sweeper_hears_moves_the_role_once` |
| `the_winner_of_a_trial_is_the_fittest_for_minutes_unless_it_gives_way` | None: it tested trials themselves |
| `a_querier_gives_way_at_most_once_in_three_seconds` | `relays_that_hide_from_each_sweeper_in_turn_move_the_role_ever_more_rarely` |
| `a_leader_that_was_frozen_in_a_check_owes_no_rest_when_it_leads_again` | The same, with *sweeper* for *leader* |
| `a_seal_has_one_size_without_groups_and_one_with_them` | `a_seal_has_one_size_and_one_of_an_earlier_release_is_still_read` |
| `a_seal_opens_only_unchanged_and_for_its_own_question` | `a_seal_covers_the_verdict_the_fingerprint_and_both_texts` |
| `groups are a bar chart, in which an estimate never looks like a count` | `groups are a bar chart, and are counted at any size` |
| `a_question_whose_time_a_frozen_leader_has_used_up_is_refused` | The same, with *sweeper* for *leader* |
| `a_new_leader_expects_an_away_host_that_checked_in_with_the_last` | The same, with *sweeper* for *leader* |
| `test_a_querier_that_gives_no_likely_interval_can_still_be_asked` | `test_an_answer_that_has_no_likely_interval_still_checks_out` |

## Verdict

With the mends above, the tests are as strict as they were, but for the one loss that is named. That costs an answer its status, and never its truth. This page judges what the tests demand. Whether they all pass is for a full run to show.
