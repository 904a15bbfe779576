# A querier with no majority, and codes for doubts

## The problem

A querier that was cut off served its own copy for five minutes. Its answers were unsaved and had a warning, but they were `verified`, and their intervals ended at the hosts that it knew. With eight matching hosts enrolled at the other queriers, it gave `verified` 1, [1, 4], when nine matched.
In those minutes it also honoured tokens that the others had revoked. And it kept what it heard in a spool on its own disk, which the others could not see until it rejoined.

## Options

| | Wrong interval | Revoked token | With three of five down |
|---|---|---|---|
| Keep the five minutes, and give `incomplete` with no upper end | Fixed | Works for five minutes | Counts at once |
| A lease of a few seconds, renewed in the background | Fixed | Works for those seconds | Needs an operator |
| **Confirm with a majority for each request** | Fixed | Never works | Needs an operator |

The first two leave an allowance, and "revoked" would be said without proof. The third has no clock in its rule: a request is served once a sync that began after it came has succeeded. Requests share syncs.
Lists already made such a sync, and questions made one beside their sweep, so only reading a saved answer gains a round trip to the leader.

A first try put the check for questions in the middleware. That does not know a question's `timeout_ms`, so a caller who allowed 1 s would have had the refusal after 4.6 s. It is now in the handler, beside the start of the sweep. Confirming before the sweep would be simpler, and would add a round trip between sites to every question.

An operator's `others-are-down` still lets a querier serve. Its answers are then `incomplete`, with no upper end.

## What it costs

- With most queriers down, nothing is read or counted until an operator touches a file.
- A read during an election waits for it, for up to 2 s, where it used to get a marked copy after 0.3 s.
- `/v1/status` and `/metrics` need no majority, since an operator needs them to see the cut. So a revoked token can read those two.
- Matches that are heard on an operator's word are not remembered by the next leader, unless the cut heals within 2 s. The interval still allows for them when they fall silent.

The spool is deleted, and an old one is not handed in. It held only a day's memory of matches and dates of disks, and 0.2.1 empties it as soon as it has a majority.

## Doubts have codes

Five places in Rust and one in the console read a cause back out of a sentence, so a rewording changed failover between releases. An answer now lists its `doubts`, and a warning cannot be added without one. A refusal has a `code`.
Saved answers must read back byte for byte, so older ones gain no field. `sketch/src/doubt/saved.rs` has the five phrases by which those are still explained.
Monitors asked who was doubted by a host's present ID only, and answers by all its IDs. Both now ask `Doubts::about`.

## Tests that changed

The rule takes away a behaviour that these tests demanded. Each now gives the operator's word first, and then demands what it did, with `incomplete` and no upper end in place of `verified`.

| Test | Change |
|---|---|
| `with_two_queriers_up_a_count_is_verified_but_not_saved` | Is `with_two_queriers_up_there_is_a_count_only_on_an_operators_word_and_it_is_incomplete`, and first demands the refusal. |
| `a_querier_that_is_out_of_touch_verifies_matches_but_rules_none_out` | Is `a_querier_that_is_out_of_touch_verifies_nothing_and_rules_no_match_out`. |
| `a_querier_that_is_cut_off_soon_serves_no_token_unless_told_that_the_others_are_down` | Is `a_querier_that_is_cut_off_serves_no_token_unless_told_that_the_others_are_down`, and allows no time. |
| `any_host_that_was_ruled_out_may_be_in_any_group` | Is `with_no_majority_any_number_of_hosts_may_match_in_any_group`. |
| `a_querier_that_is_cut_off_and_full_says_503_and_never_429` | Allows no 200 either. |
| `a_match_and_its_date_reach_the_ledger_although_their_lone_querier_restarts_and_follows` | Gone with the spool. `a_copy_does_not_rule_out_a_match_that_only_a_lone_querier_heard`, which was `they_count_while_that_querier_is_still_down`, demands the same interval without that querier's return. |
| The audit's B8, D47 and D23 | B8 allows no answer at all with under three queriers in reach, and D47 excuses no querier. D23 accepts a refusal while there is no majority. |

A first version refused a question with no majority only at its deadline, and always with the advice about `others-are-down`. Some of 320 questions at once then had no reply within 5 s, and `a_question_whose_time_a_frozen_leader_has_used_up_is_refused` showed that a question of 500 ms got that advice in an ordinary election. The wait now ends at two thirds of the question's time, and the advice comes only after 5 s with no majority.
