# Tests that changed with exact groups and the new formats

Groups were estimated from witnesses that carried 64 bytes of a value. They are now counted from fingerprints in the receipts ([why](exact-groups.md)).

| Test at `fd6e1ac4` | Now | Why |
|---|---|---|
| `many_matches_are_grouped_by_estimate_and_by_store_exactly` | `many_matches_are_grouped_exactly_down_to_one_host` | It demands the exact counts, where an interval did. |
| `a_group_that_is_all_in_one_slow_store_is_not_left_out_of_the_sample` | `a_group_that_is_all_in_one_slow_store_is_counted_and_named` | The same. |
| `every_witness_of_a_question_is_one_size_and_only_groups_make_that_larger` | `every_receipt_and_witness_of_a_question_is_one_size_and_no_value_shows` | A witness no longer grows. A receipt does, and is checked too. |
| `a_relay_that_changes_or_strips_a_value_is_convicted_and_the_groups_stand` | `a_relay_that_changes_a_seal_or_adds_a_value_to_it_is_convicted_and_the_groups_stand`, and `two_relays_of_three_that_alter_fingerprints_or_texts_change_nothing` | A seal has no value to change or strip. |
| `a_group_whose_witnesses_are_all_withheld_is_allowed_for` | `a_group_whose_witnesses_are_all_withheld_is_counted` | The group was missing, and is now exact. A grouped question used to wait for every witness, since its groups came from them. It now spares the last twentieth of a full sample, as any question does, so its old demand for `withheld_hosts` fails on the first question. A second, smaller one demands all ten. |
| The console's "groups are a bar chart, in which an estimate never looks like a count" | "groups are a bar chart, and are counted at any size" | No new answer has estimates. Its test on a phone asks a question that fails on a host, since only then has a group a range. |
| `the_answer_says_when_values_are_too_many_or_too_long` | The same name | A value is cut at 1,024 bytes, and not at 64. |
| `a_querier_cannot_change_a_group_value_or_the_group_by_expression` | The same name | It changes fingerprints and the saved groups. |
| `a_seal_has_one_size_without_groups_and_one_with_them` | `a_seal_has_one_size_and_one_of_an_earlier_release_is_still_read` | The longer seal is only read. |
| `a_seal_opens_only_unchanged_and_for_its_own_question` | `a_seal_covers_the_verdict_the_fingerprint_and_both_texts` | The querier compares a seal with the one that the receipt gives, and opens none. |
| `a_later_version_is_refused_with_advice_whatever_its_fields` | The same name | The later version is 6. |
| `hosts_of_another_version_are_listed_as_unheard_and_never_counted` | The same name | It goes by the version of agents' links. |
| `datagrams_change_only_with_their_version` | That, and `datagrams_on_the_links_of_agents_change_only_with_their_own_version` | Each kind of link has its own samples. Those of the agents' messages are the lines of `fd6e1ac4`. |

The draft's `checks.rs` and `extract.rs` went with its monitors and its report. Its `a_registry_that_may_lack_hosts_rules_nothing_out_whatever_else_is_wrong` tested its own wording of an interval with no upper end, and we kept ours.

`a real agent gives all the entries that its answer had to cut short` and `a host's entries that are cut short lead to the rest`, in the console, now use twenty hashes for two, since values are whole up to 1 KiB. What they demand is the same.
