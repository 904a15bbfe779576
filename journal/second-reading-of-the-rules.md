# A second reading of the changed tests

Somebody who wrote none of them read the tests that have changed since `fd6e1ac4`, as of `6055307d`. Most are as strict as before, or stricter. These were not.

| Test | Finding | Mend |
|---|---|---|
| The random test of trends | A rise from 0 to between 5 and 8 need no longer show. | Restore that demand. |
| The audit's D23 | Any failure passes while a majority is unsure. | Demand `no_majority`. |
| The audit's A21 | A change to the registry a minute before the question excuses its record. | Excuse only changes while it is open. |
| A cut-off querier warns a daily monitor's webhook | A retry of the warning now passes for the all-clear. | Test the restart apart. |
| `a_querier_that_is_cut_off_and_full_says_503_and_never_429` | Nothing shows that it was full. | Repeat it with an operator's word. |
| Empty logs | No successor demands a no after a harmless rotation. | Add those cases. |
| `one_fast_clock_moves_nothing_once_three_have_been_read` | It asserts the fault with two clocks, which still date remembered matches. | Fix that, or expect the failure. |
| A socket in a namespace with no thread | Without a recorder its port is still denied, and that test is gone. | Keep the expected failure. |
| The last three cases that [the handover](handover.md) leaves, and a boot in neither list | These smaller claims were not agreed, and no test of them was found. | Add them to the fault model. |
| Eight seeded tests | They pass only with the date in the nonce. | Trace them. |

## Names with no successor in the journal

The entry that lists these had not been merged. Every other name that is gone has a recorded successor, or was only renamed.

| Old | Successor |
|---|---|
| `a_slip_that_an_earlier_release_stored_still_compiles_and_can_be_asked` | `a_member_that_no_built_in_fact_has_is_refused_however_it_is_reached` |
| `a_domain_that_ends_like_a_file_has_no_case_in_any_fact` | `texts_that_differ_only_in_case_and_may_be_domains_are_not_unequal` |
| `a_bare_fact_is_numbered_as_its_products_advisories_are` | `a_bare_version_fails_where_its_order_depends_on_its_product` |

Two renamed tests also changed. `later_events_do_not_push_out_the_last_alarm_or_the_last_trouble` now ends in `the_last_word_on_health`. `so_does_one_that_lies_deep` is `the_target_of_a_deep_link_that_is_excluded_at_any_depth_is_neither_read_nor_clean`.

## Unrecorded, and acceptable

Several tests of copies lost pauses that only dates needed. A large store must be `suspect` three quarters of an hour sooner. `a_notice_that_is_sent_again_does_not_undo_a_dismissal` has a new set-up, and a stale keepsake is passed on twice. The tests of releases ignore `covers`, which is not stored. They compare an alarm's start in place of its state, so `clearing` passes too.

## What was read

The differences in every crate's existing tests, the console's and the audit were read, with the journal's lists of replacements. Rust tests' names were compared in full. No Python test outside the audit changed.

Nothing was run. Wholly new tests, the scripts that run tests, and the product's code were read only in part.
