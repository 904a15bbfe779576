# Tests of the service that changed with takeover

The leader no longer sweeps, and trials are gone ([takeover.md](takeover.md)). A test whose name only says *sweeper* for *leader* is not listed.

## `protocol/src/forwarding/tests.rs`

| Was | Is | Why |
|---|---|---|
| `a_querier_waits_briefly_for_a_leader_and_then_sweeps_alone` | `a_querier_sweeps_alone_if_it_has_no_sweeper_or_no_other_follows_one_that_fails` | A querier knows of no sweeper only after 1 s of silence, so it has waited already. |
| `a_leader_that_has_been_replaced_gets_a_moment_and_may_still_answer_first` | `a_successor_is_asked_however_little_time_is_left`, `a_second_verified_does_not_replace_a_first_suspect_that_had_its_time` | The successor has the same sweep, so asking it at once starts no second one. |
| `an_answer_that_a_handover_cut_short_is_passed_on_and_given_only_if_it_is_verified` | `a_sweeper_that_steps_down_…` and `relays_cannot_hide_from_the_successor_…` in `protocol/tests/fleet/takeover.rs` | A handover gives no partial answer. The receipts are copied instead. |
| `a_question_is_answered_even_if_its_leader_is_lost_for_good_late_in_an_outage`, expected to fail | `an_outage_is_reported_by_a_successor_that_resumed_the_sweep_late`, and `an_outage_is_reported_however_late_in_the_question_its_sweeper_is_lost` | Both pass. A sweep that starts afresh so late still blames nobody. |
| `what_a_leader_found_before_it_gave_way_is_not_replaced_by_a_verified_answer`, expected to fail | `a_second_verified_does_not_replace_a_first_suspect_that_had_its_time` | No sweeper disowns an answer. |

## `asking/src/handover.rs`

Its twenty tests went with the trials. Their successors are in `protocol/src/succession/tests.rs`.

| Was | Is |
|---|---|
| `the_leader_gives_way_to_the_querier_that_reaches_most` | `a_sweeper_that_reaches_the_fleet_badly_hands_over_to_the_fittest_in_under_a_second` |
| `a_querier_that_is_ahead_only_briefly_is_not_given_the_lead` | `a_brief_lead_moves_nothing` |
| `relays_that_hide_from_each_leader_in_turn_move_the_lead_ever_more_rarely`, `a_querier_gives_way_at_most_once_in_three_seconds` | `relays_that_hide_from_each_sweeper_in_turn_move_the_role_ever_more_rarely` |
| `a_leader_that_hears_nobody_gives_way_for_that_alone_only_if_no_trial_is_offered` | `a_sweeper_that_is_heard_and_hears_nobody_is_replaced`, `a_fleet_that_no_sweeper_hears_moves_the_role_once` |
| The other fifteen, about when a trial is wanted, how it is judged, and how long an answer waits for it | None. No answer is held or refused for a trial, and hosts that come and go move no role. The outcomes are tested in `lab/tests/interface/forwarding.rs`. |

## The ledger

`call_peer` has replaced `call_leader`. The tests in `tests/cluster/calls.rs` name the querier that they call.

| Was | Is | Why |
|---|---|---|
| `a_call_runs_at_the_leader_and_the_leader_is_told_to_do_its_own_work` | `a_call_runs_at_the_querier_that_it_names_once_that_has_a_handler` | The caller chooses. |
| `a_call_does_not_wait_for_a_leader_to_be_elected` | `two_queriers_call_and_tell_each_other_with_no_leader` | The call now succeeds. |
| `a_patient_call_tells_of_and_outlasts_a_freeze_that_deposes_the_leader` | `a_call_outlasts_a_freeze_that_deposes_the_leader` | Beats tell of the silence. |
| `a_call_fails_when_the_leader_falls_silent_with_its_connections_open` | The same, without the error's words | The error is a timeout. |
| `many_open_calls_end_once_a_silent_leader_has_a_successor` | The same, with the same limit | An election no longer fails a call that is opening, so none is opened again. |
| `the_lead_goes_to_no_querier_that_is_lossy_too_less_fit_or_stopping` | `the_lead_goes_to_no_querier_that_is_lossy_too_or_stopping` | A leader has no other work to be fit for. |

## `tallyproof/tests/fleet`

`a_question_whose_time_a_frozen_sweeper_has_used_up_is_refused` and `a_new_sweeper_expects_an_away_host_that_checked_in_with_the_last` stop the sweeper, where they stopped the leader.
