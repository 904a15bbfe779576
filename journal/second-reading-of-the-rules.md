# A second reading of the changed tests

Somebody who wrote none of them read the tests that have changed since `fd6e1ac4`, as of `6055307d`. Most are as strict as before, or stricter. These were not.

| Test | Finding | Since then |
|---|---|---|
| The random test of trends | A rise from 0 to between 5 and 8 need no longer show. | Mended: that demand is back. |
| The audit's D23 | Any failure passes while a majority is unsure. | Mended: it must be a refusal with `no_majority`, `leader_lost`, `not_ready` or `not_saved`. |
| The audit's A21 | A change to the registry a minute before the question excuses its record. | Mended: the change must be first seen between 5 s before the question and 15 s after the record is due. |
| A cut-off querier warns a daily monitor's webhook | A retry of the warning now passes for the all-clear. | Mended: the restart is in `a_querier_that_restarts_long_after_it_was_cut_off_warns_a_monitors_webhook_again`. |
| `a_querier_that_is_cut_off_and_full_says_503_and_never_429` | Nothing shows that it was full. | Mended. It hid [a fault](#a-full-querier-that-is-cut-off-says-429). |
| Empty logs | No successor demands a no after a harmless rotation. | Mended by `a_harmless_rotation_of_a_log_which_the_agent_only_saw_empty_loses_nothing`. |
| `one_fast_clock_moves_nothing_once_three_have_been_read` | It asserts the fault with two clocks, which still date remembered matches. | Mended: that assertion is gone, and the expected failure is back. The fault stays. Taking the earlier of two would let a slow clock prolong sessions. |
| A socket in a namespace with no thread | Without a recorder its port is still denied, and that test is gone. | Mended: the expected failure is back. The fault stays. |
| The last three cases that [the handover](handover.md) leaves, and a boot in neither list | These smaller claims were not agreed, and no test of them was found. | The boot is in [the fault model](../docs/faults.md), and the three are in the handover's entry. None has a test. |
| Eight seeded tests | They pass only with the date in the nonce. | See [the handover](handover.md). |

After the mends, one minute of the audit with 100 hosts kept D23 in 19 trials of 19, and gave A21 nothing to judge. Its self-test was not run.

## A full querier that is cut off says 429

The mend was to send the 320 questions again after an operator's word, with the old assertions. That failed in three runs of three. Questions with a key got 503, and those with none got 200 until the querier was full, and then 429.

`fd6e1ac4` gave 503 there, since 429 tells a client to wait when another querier could answer at once. `4da238a7` took that case out of `Pipeline::answer`. The case is back, and the test has the second round.

## Names with no successor in the journal

[The entry](questions-that-can-only-say-no.md) that lists these three has since been merged.

| Old | Successor |
|---|---|
| `a_slip_that_an_earlier_release_stored_still_compiles_and_can_be_asked` | `a_member_that_no_built_in_fact_has_is_refused_however_it_is_reached` |
| `a_domain_that_ends_like_a_file_has_no_case_in_any_fact` | `texts_that_differ_only_in_case_and_may_be_domains_are_not_unequal` |
| `a_bare_fact_is_numbered_as_its_products_advisories_are` | `a_bare_version_fails_where_its_order_depends_on_its_product` |

A later comparison of names found these, which no entry gave in full.

| Old | Successor |
|---|---|
| `a_date_goes_back_with_a_clock_and_not_for_old_news`, `a_gap_keeps_what_was_known_and_ends_with_the_hosts_next_answer`, `a_run_is_held_against_the_one_before_it_until_the_host_answers_with_leave`, `a_sweep_of_the_largest_fleet_takes_a_small_row` | These are [the handover's](handover.md) "four tests of the log of dates", and that log is gone. The secrets that replaced it are tested in `agent/src/lineage.rs`, and a run without leave by `a_run_that_matched_without_leave_hands_over_under_the_next_leader`. A sweep no longer writes such a row, so its size has no test. |
| `a_guard_denies_no_row_of_a_query_that_is_stale_or_whose_only_line_is_lost` | `a_guard_denies_no_row_of_a_query_that_is_unknown_or_stale_or_whose_only_line_is_lost`. A query that was never logged now fails, where it was denied. |
| `later_events_do_not_push_out_the_last_alarm_or_the_last_trouble` | `later_events_do_not_push_out_the_last_alarm_or_the_last_word_on_health`, with the same assertion. |
| `the_network_in_which_a_listed_domain_resolves_is_left_out` | `a_network_whose_record_also_gives_a_host_in_it_is_asked_about`, which has its feed. This was a short-lived name of `so_is_the_network_in_which_a_listed_domain_resolves`, which [the entry on feeds](feeds-with-two-readings.md) lists. |

Another renamed test also changed: `so_does_one_that_lies_deep` is `the_target_of_a_deep_link_that_is_excluded_at_any_depth_is_neither_read_nor_clean`.

## Unrecorded, and acceptable

Several tests of copies lost pauses that only dates needed. A large store must be `suspect` three quarters of an hour sooner. `a_notice_that_is_sent_again_does_not_undo_a_dismissal` has a new set-up, and a stale keepsake is passed on twice. The tests of releases ignore `covers`, which is not stored. They compare an alarm's start in place of its state, so `clearing` passes too.

## What was read

The differences in every crate's existing tests, the console's and the audit were read, with the journal's lists of replacements. Rust tests' names were compared in full. No Python test outside the audit changed.

The reader ran nothing. Wholly new tests, the scripts that run tests, and the product's code were read only in part.
