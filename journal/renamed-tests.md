# Renamed tests

A failing run prints a test's name alone, where `nor_is_it_in_any_term` said nothing. `.ci/test-names` now refuses a name that begins like that, except in `crates/protocol`.
Older entries of this journal use the names of `fd6e1ac4`. Some of these tests also changed with the rule that they test, and the entry for that rule says how.

| In `fd6e1ac4` | Now |
|---|---|
| `a_confirmed_restore_allows_for_hosts_that_nothing_records` | `a_confirmed_restore_names_what_it_may_lack_and_takes_back_an_unrecorded_host_that_calls` |
| `a_file_that_is_always_deleted_and_written_again_elsewhere_is_not_passed_over` | `a_file_that_is_deleted_and_written_again_elsewhere_is_read_once_it_stays` |
| `a_file_that_leaves_before_every_listing_is_not_passed_over_where_directories_keep_no_times` | `a_file_that_dodges_listings_is_read_once_it_stays_where_directories_keep_no_times` |
| `a_keepsake_records_every_host_however_many_have_enrolled` | `a_keepsake_that_has_no_room_for_a_host_does_not_claim_to_reach_back_to_it` |
| `a_match_without_leave_does_not_age_its_hosts_disk_under_the_next_leader` | `a_run_that_matched_without_leave_hands_over_under_the_next_leader` |
| `a_querier_that_nothing_shows_to_be_resumed_loses_no_change` | `what_queriers_forget_in_a_resumption_that_nothing_shows_stays_on_the_other_disks` |
| `a_restart_with_the_keepers_down_lets_an_admin_in_and_everyone_once_one_calls` | `a_restart_with_the_keepers_down_lets_in_one_unlocked_token_and_everyone_once_a_keeper_calls` |
| `a_restore_forgets_no_match_that_was_first_heard_since_its_backup` | `an_answer_says_that_a_restore_has_forgotten_the_matches_since_its_backup` |
| `a_revocation_that_no_node_outside_the_ledger_heard_of_outlasts_a_restore` | `a_revocation_that_no_keeper_has_taken_warns_that_a_restore_would_lose_it` |
| `a_webhook_hears_that_an_outage_is_over_although_its_querier_has_lost_its_notes` | `a_webhook_hears_that_an_outage_is_over_although_the_querier_that_told_it_has_lost_its_disk` |
| `but_disks_from_before_the_upgrade_do_even_after_a_rolling_restart` | `disks_from_before_an_upgrade_need_a_keeper_even_after_a_rolling_restart` |
| `even_after_a_day_no_alarm_ends_on_a_no_to_an_earlier_version` | `no_alarm_ends_on_a_no_to_an_earlier_version_however_long_it_has_been_clearing` |
| `every_clear_rise_shows_and_no_change_is_reported_that_did_not_happen` | `every_clear_change_shows_in_either_direction_and_none_is_reported_that_did_not_happen` |
| `it_depends_on_no_ledger_or_http_server` | `the_agent_depends_on_no_ledger_or_http_server` |
| `it_is_flagged_from_a_fleets_second_workday` | `a_fifth_that_is_kept_closed_is_flagged_from_a_fleets_second_workday` |
| `it_resumes_after_the_last_whole_line_even_once_that_is_rotated_away` | `a_log_file_resumes_after_its_last_whole_line_even_once_that_is_rotated_away` |
| `it_tries_a_question_on_this_host` | `the_agent_tries_a_question_on_this_host` |
| `nor does one that UserInfo cannot be asked about` | `an address that UserInfo cannot be asked about gives no session` |
| `nor_are_its_rows_once_its_counter_has_been_reset_in_the_new_log` | `rows_in_a_renamed_log_are_not_denied_once_the_querys_counter_is_reset` |
| `nor_do_rolled_back_queriers_honour_the_first_admin_token_if_that_was_revoked` | `rolled_back_queriers_let_no_token_vouch_for_them_not_even_the_first_admins` |
| `nor_do_they_just_after_another_outage` | `hosts_that_everybody_loses_just_after_another_outage_do_not_move_the_lead` |
| `nor_do_those_that_were_restored_into_new_processes_on_a_clock_that_ran_on` | `queriers_restored_into_new_processes_on_a_clock_that_ran_on_lose_no_change` |
| `nor_does_a_keeper_that_has_lost_its_keepsake_but_an_admin_can` | `a_keeper_that_has_lost_its_keepsake_cannot_vouch_but_an_operator_can` |
| `nor_does_its_voucher_enrol_a_host` | `a_revoked_tokens_voucher_enrols_no_host_on_rolled_back_queriers` |
| `nor_does_one_on_disks_that_are_rolled_back` | `an_edit_that_waited_on_disks_that_are_rolled_back_undoes_no_later_one` |
| `nor_does_one_that_was_moved_twice_while_it_was_off_although_its_relay_has_restarted` | `a_host_that_was_moved_twice_while_off_does_not_say_no_beside_its_copy_although_its_relay_has_restarted` |
| `nor_does_one_whose_leftover_has_a_date` | `a_leftover_log_with_a_date_denies_no_later_row` |
| `nor_does_one_whose_store_has_left_all_the_relays_that_the_copy_knows` | `a_host_does_not_say_no_beside_its_copy_although_its_store_has_left_the_relays_that_the_copy_knows` |
| `nor_in_the_past_days_of_one_that_is_cancelled` | `a_notice_grows_no_older_in_the_past_days_of_a_holiday_that_is_cancelled` |
| `nor_is_it_if_the_leaders_sweep_takes_a_second` | `an_answer_is_not_refused_while_the_leader_takes_a_second_to_draw_level_with_a_trial` |
| `nor_is_it_in_any_term` | `a_store_of_thousands_on_dsl_is_swamped_in_no_term` |
| `nor_is_it_learned_a_few_stores_at_a_time` | `a_flood_is_not_learned_as_hours_a_few_stores_at_a_time` |
| `nor_is_it_lost_if_its_key_has_been_used_again` | `the_dropped_end_of_a_log_is_not_lost_though_its_key_was_used_again` |
| `nor_is_it_with_the_direct_path_open` | `a_store_of_thousands_on_dsl_is_not_swamped_with_the_direct_path_open` |
| `nor_is_one_that_was_already_known` | `a_known_process_that_hands_over_to_a_child_during_a_reading_is_not_passed_over` |
| `so it is where the path with no relay is blocked` | `a store that is down is told from one that is hidden where the path with no relay is blocked` |
| `so_are_they_though_its_only_process_has_changed_its_root` | `a_containers_files_are_hashed_though_its_only_process_has_changed_its_root` |
| `so_do_seeds_in_which_a_host_or_its_witness_had_a_single_chance` | `seeds_in_which_a_host_or_its_witness_had_a_single_chance_keep_every_promise` |
| `so_do_those_with_a_large_store_on_a_slow_link` | `a_large_store_on_a_slow_link_is_heard_with_the_direct_path_open` |
| `so_do_two_whose_damage_differs` | `two_holders_whose_damage_differs_make_each_change_once` |
| `so_does_one_in_which_a_large_store_is_in_two_sweeps_at_once` | `every_promise_is_kept_when_a_large_store_is_in_two_sweeps_at_once` |
| `so_does_one_in_which_a_single_sweep_nearly_fills_a_link` | `every_promise_is_kept_when_a_single_sweep_nearly_fills_a_link` |
| `so_does_one_in_which_many_hosts_resume_at_once_on_a_slow_link` | `every_promise_is_kept_when_many_hosts_resume_at_once_on_a_slow_link` |
| `so_does_one_on_an_overlay_whose_upper_layer_is_in_memory` | `a_program_that_was_changed_through_a_memory_map_on_an_overlay_in_memory_gets_its_new_hash` |
| `so_does_one_that_lies_deep` | `the_target_of_a_deep_link_that_is_excluded_at_any_depth_is_neither_read_nor_clean` |
| `so_does_one_that_was_held_up_in_what_it_reads_first` | `a_command_that_was_held_up_in_what_it_reads_first_gives_way_to_a_later_one` |
| `so_does_the_one_with_such_a_store_in_two_sweeps` | `a_large_store_on_a_slow_link_is_heard_in_two_sweeps_at_once_with_the_direct_path_open` |
| `so_is_all_of_it_in_a_copy_that_is_nearer_the_root` | `a_copy_of_an_excluded_mount_is_not_read_though_it_is_nearer_the_root` |
| `so_is_every_change_to_any_table_after_a_prompt_restore` | `every_change_to_any_table_is_back_or_named_after_a_prompt_restore` |
| `so_is_every_change_to_any_table_after_a_rollback` | `every_change_to_any_table_is_back_or_named_after_a_rollback` |
| `so_is_every_change_to_any_table_after_a_start_on_empty_disks` | `every_change_to_any_table_is_back_or_named_after_a_start_on_empty_disks` |
| `so_is_every_change_to_any_table_after_two_backups` | `every_change_to_any_table_is_back_or_named_after_two_backups` |
| `so_is_one_of_a_host_that_has_never_given_notice` | `a_copy_is_doubted_although_its_original_has_never_given_notice` |
| `so_is_one_that_loses_only_an_answer_that_no_keeper_has_heard_of` | `an_answer_that_an_unnoticed_rollback_lost_is_missing_and_its_id_goes_to_no_other` |
| `such_a_host_is_believed_on_its_own_disk` | `a_guest_that_crashed_before_it_ever_had_leave_is_believed_on_its_own_disk` |
| `such_a_value_that_an_earlier_release_saved_reads_back` | `an_unreadable_group_value_that_an_earlier_release_saved_reads_back` |
| `they_do_so_even_if_nothing_shows_a_silence_that_begins_in_their_rest` | `healthy_monitors_ask_again_in_time_although_nothing_shows_a_silence_that_begins_in_their_rest` |
| `they_do_so_even_if_they_let_a_sweep_through_between_the_moves` | `relays_that_let_a_sweep_through_between_moves_of_the_lead_move_it_ever_more_rarely` |
| `those_that_were_only_cut_off_meanwhile_stay_out_and_give_their_answer` | `queriers_that_were_cut_off_while_another_was_resumed_stay_out_and_give_their_answer` |
| `two_queriers_that_nothing_shows_to_be_resumed_deny_no_answer` | `what_queriers_forget_in_a_resumption_that_nothing_shows_stays_on_the_other_disks` |
| `without_keepsakes_only_the_first_admin_gets_in_and_nothing_is_verified_until_it_confirms` | `without_keepsakes_only_an_unlocked_token_gets_in_and_nothing_is_verified_until_it_confirms` |
