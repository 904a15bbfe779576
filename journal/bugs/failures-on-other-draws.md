# Seeded tests that fail on other draws

**State:** open

**Found by** a change that wrote zeros for the date in a sweep's nonce. That altered no rule, but redrew the losses of every test on virtual time, and nine failed. The date was put back, which mends nothing.

**Seven are faults of the system that depend on the draw, one is rare chance, and one was a regression.** Of the seven, the six that `fd6e1ac4` has a test for fail there too, and none is clearly worse now. Several pass only on a rare draw. No test's limits, timing or seed was changed.

**No interval missed the truth** in any answer that was checked. Those are all the answers of the first, second, fourth and fifth scenes below, and the simulator's, which checks each until its first failure. The third scene's answers under load were not compared with the truth.

| Test | What the user gets | Fresh draws that fail | At `fd6e1ac4` |
|---|---|--:|--:|
| `a_host_that_was_out_of_reach_for_two_sweeps_…` | A `verified` count that is too low, with the host listed and no warning | [Below](#a-hidden-host-that-is-just-back) | |
| `a_host_that_runs_alone_in_a_store_…` | A `suspect` 0, with the interval 0 to 250 | 0 of 20, with four worlds each | 0 of 20 |
| `answers_that_are_saved_as_suspect_start_one_…` | Answers stay `suspect`, and no other querier is tried | 11 of 20 seeds | The same 11 |
| `many_matches_of_one_store_that_become_slow_…` | The right count, but `suspect` | 4 of 20, which is 4 answers of 100 | Not measured: the test is newer |
| `a_link_that_narrows_is_not_overrun_…` | Exact answers, but a store's link overflows | 18 of 20 | 18 of 20 |
| `an_idle_sweep_outlasts_outages_on_the_leaders_only_link` | A store in reach is listed as unheard | 27 of 30 | 10 of 10 |
| `a_large_store_on_a_slow_link_is_heard_with_the_direct_path_open` | Running hosts are listed as unheard | 6 of 10, and its own draw until a store was spared while its relays bring it | 6 of 10, and not its own |
| `every_promise_is_kept_when_many_hosts_resume_at_once_…` | The same, with the direct path blocked | 8 of 10 | 8 of 10 |
| `nearly_every_usual_question_has_examples_…` | [A regression](#a-version-that-has-no-example), with no chance in it | Every run, until it was fixed | Not run |

The protocol's draws are `RESEED=1` to `20`, and `SEEDS=20` for the third test. The simulator has no such switch, and another seed is another scene. So its scenes were redrawn in a scratch build, by a XOR of 1, 2 and so on into the nonce's last byte. The fresh draws are of `6055307d`.

## A hidden host that is just back

A host that has missed two sweeps gets one call on the direct path as a sweep begins, and no answer waits for it. The call and its reply have three copies each, so at 20% loss one of them is lost about once in 60. If relays hide that host, the answer is `verified` without it. Its neighbours answer on the path, so there is no warning. That was [known](new-hosts-that-the-direct-path-does-not-ask.md), but the test forbade it on one draw only.

`aa1a665f` calls such hosts again once any of them has replied. The test's own fleet takes 10 s a draw, so the rates are of the same scene with 120 hosts in 12 stores.

| `verified`, and too low | `fd6e1ac4` | Without the second call | With it |
|---|--:|--:|--:|
| Five hosts are back, of 300 draws | 25 | 21 | 6 |
| One host is back, of 500 draws: **a `verified` 0 of 1** | 7 | Not run | 5 |

Two causes are left.

- A host that returns alone gets no second call, since no other has replied.
- The receipt in the reply to a call is thrown away, and the host is asked afresh. An agent sends only its first two replies in three copies. The second call can leave while the first reply is on its way, and then uses up the other. In the three failures that were traced, the host sent two full replies, and then two or three single copies, and was never counted.

| Tried on 0.2.1 | Five hosts, of 300 | One host, of 500 |
|---|--:|--:|
| Call every such host again at the next tick | Not run | 4 of 200 |
| Count the receipt in the reply to a call | 0 | Not run |
| That, and call every such host again after 40 ms | 0 | 0 |

**Fixed** by the last, in the new timing core. [A lone host](../calling-hosts-that-are-down.md) was then missed in 0 of 4,000 draws, against 75.

## The others

**A host that runs alone.** Its 249 neighbours have died, and the direct path is blocked. The relays search the store with probes that double until every host has had one. Each of its three relays asked it once, in a single copy. It replied to each, and no reply arrived. Nobody asked again in the 1.5 s that were left. So this is chance, which the test forbids and the answer reports rightly. A second pass would make it rarer.

**No trial of another querier.** This [was known](../strict-checks.md#tests-of-timing-j41-j42), at 7 of 12, and `such_answers_start_one_on_every_seed` is its expected failure. The plain test demands its first seed, so about half of all changes to the draws will fail it. It was not traced further.

**Slow matches.** They are 2 s slow, so they are asked for their witnesses ahead of their receipts. In the trace of one, the first such request went in a single copy and brought nothing, and the next left 640 ms later. The answer was given after 3.0 s of its 4, about 0.2 s before that witness was due. Three missing witnesses of 23 make it `suspect`. **Fixed:** every relay now asks such hosts at once, since they have no time for a second trip. In the new timing core the test failed on 6 of 20 draws without that, and on 0 of 41 with it.

**A link that narrows.** The test looks at the eleventh sweep after the link has narrowed. That sweep overflowed the queue in 17 draws, and in one more another store took 801 ms where 793 are allowed, which looks like chance. It is not just slow to settle: in one run of 30 sweeps, 5 of the last 20 overflowed, and one of those lost 1,154 datagrams. Each relay has a budget of its own, the relay that sends most keeps changing, and a budget that has been tried never falls below 100 kB/s, which is more than this link's 96. Which of those is to blame was not isolated.

**The idle sweep.** This is [the fault of a store with one lossy route](72-stores-with-an-honest-route.md). Its test came to pass when sweeps were dated, with no fix, and passes on about one draw in ten.

**The slow link.** Both tests play seed 9,704,651. Many hosts resume at once, and the next answer comes at its last moment, after 2.7 s, without some of them. It was a `verified` 1,163 with the direct path and 1,159 without, where `fd6e1ac4` counts 1,167 on its own draw. This was [put down to the direct path](../whose-word-excuses-silence.md), but it is as common with that blocked, and as common before the canaries of each store.

## A version that has no example

To tell a rewording from another question, the querier makes up a host that matches. For `version(os.version) < "8.8"` it has the version `8.8~`. `bc7f95a1` made a system's version equal any release that its numbers begin with, so that host no longer matched. Four of the usual questions then lacked an example, where the test allows three. Such a question is compared by its facts alone, which can flag an unrelated one, or miss a rewording that reads other facts too.

`b05b146e` puts a pre-release before its release again.

## In the new timing core

The simulator now has `RESEED` too. At `8b433b50`, the idle sweep and both tests of the slow link each failed on 0 of 10 fresh draws.

The 221 tests of the direct path, late hosts, outages, runs and earlier matches were played on two fresh draws. Two failed, and neither with a wrong answer.

| Test | Cause | Fix | Draws that fail, before and after |
|---|---|---|--:|
| `decoys_outside_a_questions_scope_do_not_crowd_out_its_matches` | While a fifth of the fleet might be hidden, a question waits for every part, so decoys filled the direct path's bound. The answer was `suspect`. | The bound goes only to parts in some question's scope. | 2 and 0 of 21 |
| `an_outage_is_recognised_once_the_hosts_that_have_another_path_are_heard` | The last witnesses were requested only once the silent stores were given up, which took up to 60 ms too long. | They are requested a round trip before that. | 6 and 0 of 10 |

Three tests of the simulator each fail on 1 of 10 draws, with a `suspect` answer, and have not been traced: `a_store_is_heard_although_its_sweep_stalls_at_first`, `one_of_three_hosts_is_heard_over_an_honest_path` and `seeds_in_which_a_host_or_its_witness_had_a_single_chance_keep_every_promise`.

## At 0.3.1

These were played with `RESEED` from 1 up, at `69c2fd28` with two fixes to late records. No failure was traced.

| Test | Draws that fail | The twin that is expected to fail |
|---|--:|---|
| `a_link_that_narrows_is_not_overrun_…` | 9 of 20 | `a_link_that_narrows_is_overrun_on_no_draw` |
| `a_relay_that_dies_in_any_layer_…` | 6 of 20 | `a_relay_that_dies_delays_a_second_sweep_on_no_draw` |
| `a_stolen_agents_false_echoes_…` | 2 of 20 | `false_echoes_slow_their_store_on_no_draw` |
| `a_host_that_runs_alone_in_a_store_…` | 2 of 20 | `a_host_that_runs_alone_is_found_on_every_draw` |
| `a_store_is_heard_although_its_sweep_stalls_at_first` | 18 of 40 | `a_store_whose_sweep_stalls_at_first_is_heard_on_every_draw` |
| `seeds_in_which_a_host_or_its_witness_had_a_single_chance_…` | 2 of 40 | `a_host_that_had_a_single_chance_is_heard_on_every_draw` |
| `many_matches_of_one_store_that_become_slow_…` | 0 of 20 | |
| `one_of_three_hosts_is_heard_over_an_honest_path`, and the idle sweep on the leader's only link | 0 of 40 each | |
| Both tests of the slow link, and `a_host_that_was_out_of_reach_for_two_sweeps_…` | 0 of 10 each | |

Each twin plays at least 100 draws, and stops at the first that fails, so no one draw decides it. The plain tests still demand their own draw, and any change of bytes can fail them at these rates.
