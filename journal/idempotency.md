# Under a key, the saved answer or nothing

A request with an `Idempotency-Key` gets the answer saved under that key, or a 503, and never an unsaved count. A client that
would rather have an unsaved count than none asks again without the key, and `ask` and the console do so within their 5 s.

## The problem

At round 1 (`511407e`), a querier that was cut off from the others counted again and added a `key_warning`. The audit saw 13 repeats
get a second count that way, and `check` had a rule that excused them. Six more requests got a 429 there, which tells a client to wait when it should go elsewhere.

## Options

These were weighed on paper. Only the last was built.

| Option | Why not |
|---|---|
| Refuse only if the key cannot be checked when the request comes. | The querier can be cut off between the check and the save, while another saves a racing repeat. |
| Give an unsaved count if the key is still free after the save fails. | Two queriers of three can check and cannot save, so each retry would get a new count. |
| Refuse as soon as the querier has no leader. | Every election would refuse a second of questions that can be saved in time. |
| **Give only saved answers, and refuse after half of the time allowed.** | A request that meets an election of over 2.3 s is refused, where it might have been saved by 4.6 s. |

The refusal must leave time to count without a key, so it cannot wait for the deadline. For the same reason the leader does not call a key free
while it plainly has fewer than three disks.

A client cannot wait for every querier to refuse, since a frozen one never does. It asks without a key at any querier that says it cannot save, once 1.75 s
have passed and no querier that passes its probes is at work on the question. Without those two conditions, each election would double the fleet's load.

A querier takes a moment to notice that it is cut off. So before it says 429 it proves that it is in touch, with a round trip to a quorum.

## Tests

Each was run against round 1's release binaries too.

| Test | At round 1 |
|---|---|
| `a_querier_that_cannot_check_a_key_refuses_it_instead_of_giving_a_new_answer` | 200, with a second count |
| `when_no_querier_can_check_a_key_ask_counts_without_one_and_says_that_it_is_not_saved` | 200 under the key |
| `two_queriers_of_three_refuse_a_key_and_ask_still_gets_a_count` | 200 under the key |
| `a_querier_that_is_cut_off_and_full_says_503_and_never_429` | 429s |
| The console's "a dead or frozen querier is worked around" | 200 under the key |

The first used to demand the warning, and now demands a 503. `check` has lost its exception, and also rejects any unsaved answer under a key.

## Under `check`

One run each, on a machine that other work kept at a load of 150 to 700. libfaketime was missing, so no clock jumped.

| Code | Run | By the stricter rules |
|---|---|---|
| Round 1, recorded with its own lab | 2000 agents, 15 relays, seed 3326467287: 100 faults, 896 questions | Promise 2 is broken: 16 unsaved answers under keys, and 9 repeats with another answer. Its own rules passed it. |
| `e9b484c` before a rewording, a debug build | 3000 agents, 22 relays, seed 3332816034: 201 faults, 1695 questions | All six kept, with 197 repeats. The slowest reply took 4.85 s. |
| `ef96a51`, with the new HTTPS server | 3000 agents, 22 relays, seed 3136603760: 201 faults, 1698 questions | All six kept, with 203 repeats. The slowest reply took 4.89 s. |
