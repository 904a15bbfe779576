# Fault tests that were changed or replaced

A fault test that is wrong may be replaced only by one as strict, and someone who did not write the change must check that. This is that check, from commit `511407e`
to commit `eb261f6`: most tests are as strict or stricter, and those that had been loosened without need were tightened again.

We listed every Rust test whose text changed or vanished, and read the diffs of the scripts, the console's tests, the fuzz targets and the rules of `check`, `bench`, `attack` and `simulate`.
The console's tests, `real-fleet.sh`, `idle-agent` and the changed tests of `faults.rs`, `analyst.rs` and `real_agent.rs` were read and not run.

## Tightened again

| Test | Had become | Now |
|---|---|---|
| `restarted_relays_..._within_half_a_minute_without` | 45 s | 30 s, as at first |
| `half_the_stores_going_dark_...`, `a_store_that_is_hidden_from_questions_...` | Cleared in 35 s | 20 s, as at first |
| `bench.rs` | No loss, and 9 of 80 hidden | 20% loss, and 1 of 20. It hides the host again if `bench` itself happens to put it back |
| `the_first_seeds_keep_every_promise` | Its 24 seeds demanded no proof of a forger | 130 seeds. 10,000 now demand 972 proofs, where they demanded 5,255 |
| `duplicated_reordered_and_replayed_...` | The querier restarts for each question, so it has forgotten what is replayed | A second test keeps it running |
| `hosts_that_claim_to_match_a_store_check_...` | It no longer checked that later sweeps are not repeated | A second test does |
| `a_querier_that_was_cut_off_...` | The relays stayed alive | With them alive, and dead |
| `an_asking_that_relays_cut_short_...` | The spoiled asking need not have heard a match | It must have a matching receipt |
| Real LANs: sweeps that wait for a broken LAN | 18 | 15, as below |

**The first two rows were right, and the system had changed.** Idle sweeps had gone from about every 8 s to every 25 s, and an agent waits 1.6 times that before it says hello again.
At 25 s two of those three tests failed, and `half_the_stores_...` passed by luck. Idle sweeps now come every 14 s, and all three pass.

**The bound for a broken LAN.** A relay stops waiting for a host that two collectors in a row have missed. After two collectors only they are left, and the third is one of them
and misses the other. So one relay waits three times, which a new fleet test asserts exactly. The real segment has two agents on one host, which hear each other, and that can make it four.
Sweeps that overlap still teach it, so a second one in flight adds one and does not double the number. Three relays learn apart: 3 × (4 + 1) = 15, among the sweeps that start once every port is isolated.
The first bound, under 8, was wrong, since three relays may need 9. Two runs took 3 each.

## As strict, or stricter

| Test | Why |
|---|---|
| The three tests of `facts` | They poll, where they had a callback. The steps are the same, and no wait is longer |
| `a_querier_that_cannot_check_a_key_...`, `check_repeats`, `rules/saving.rs` | The exception for a repeat that warns is gone, and all that broke the old rules breaks the new |
| The console's dead querier, dropping relays and `heal()` | They add the 503s, a figure for the unheard, and a receipt from every host |
| `explanations.json` | 12 of 16 cases read as before. One is reworded, two now name their silent hosts, and "4 or more" went with that wording. There are 30 |
| `analyst.rs`, `real_agent.rs` | A question that fails everywhere must now be `incomplete`. The real agent must still give its kernel |
| `real-fleet.sh` | Each datagram is still lost by itself, one time in five. It does not cover a firewall that [drops all copies together](offload.md), and never did |
| `replayed_polls_get_few_replies_...` | Under two polls' worth of bytes, where it was twice all the polls |
| `bench`'s judge | It now judges counts too. A listed host must have matched while the question was open, since facts now change |
| The rest of `crates/protocol/tests/fleet` | As [simulator.md](simulator.md#fleet-tests-that-were-replaced) lists them. `a_parent_that_brings_an_order_first_...` fails if the relay's replay is removed, and `the_keys_of_revoked_hosts_...` if nobody is revoked |
| The seeds' promises, but for the two below | Every answer that had to be `verified` still must, and each host must be accounted for. A host that has stopped lying is now given the benefit of the doubt in the count |
| `attack` | The targets that remain are as high or higher. `grid` and `erase` replace the three trials of hiding. That only earlier matches are named as silent is left to the fleet tests |

## Looser, for a reason

| Test | Why |
|---|---|
| `idle-agent` allows 0.1% of a core for each 300 processes | [Seeing a process in 5 s](fresh-facts.md) has a budget of 1% among 3,000. Among 300 the limit is unchanged, and the agent is at it or just over |
| No idle sweep comes soon after the last, so relays can tell that an early one is a question | Hiding a store from questions alone gains nothing, since every answer now lists it |
| A seed demands a proof only if the forger had an order to lie about | A relay off the querier's routes tells no lie |
| Only the leader must list dark stores, in 40 s and not 60 | The others no longer watch |

## Changed since, and checked separately

| Test | Verdict |
|---|---|
| `a_fleet_that_starts_again_does_not_wait_for_a_revoked_host` (`bd6ccf1`) | As strict. The 60 s still cover stopping, starting and getting ready, and leave out only the queue for the ports. A lab that gives up takes over 60 s of that, and so still fails. Read and not run. |
| `idle_sweeps_come_at_random_...` (`963d257`) | Slightly looser, and tightened. Whole seconds are coarser at 14 s: it allowed gaps within 36% of the period and not 32%, and demanded 8 different ones and not 14. It now counts in 25ths of the period, with the old bounds. |
| `a_fifth_of_an_outbreak_hidden_in_small_stores_...` (`619c367`) | Stricter, since it demands `suspect` where it recorded a limit. But any alarm and any wide interval would do, so it now demands the 40 hidden matches as the reason, and 160 to 200. The limit that remains has a test again, in `partial_hiding.rs`. |

## From `a1c42e5` to `28008cf`

Somebody who had written none of them read every changed line under `tests/`, and the changes to `bench`'s judge, the hostile modes, the fuzz targets' checks and `.ci/release`. Two had become looser, and are tightened.

| Test | Verdict |
|---|---|
| `an_answer_lists_its_hosts_by_state_...` | Looser, and tightened. A refusal had to name all three states, and then only three of the five. It must name all five. |
| `bench`'s judge | Looser, and tightened. A census that was not saved skipped every check, also that no honest relay is convicted. It now skips only those that need its saved lists. |
| `limit_hiding_that_chance_explains_...` | Stricter. It demanded that two attacks [still work](missed-matches.md). `six_hidden_of_an_outbreak_...` and `a_high_tolerance_hides_...` run the same two with the same seed, and demand `suspect`, a true interval and the same lists. |
| `limit_a_network_three_times_as_slow_...` | Stricter. As `sweeps_slow_down_for_a_network_...` it demands the same counts, and also that few asks are dropped. |
| `an_agent_that_is_killed_never_gives_a_second_verdict` | As strict. Its relay skips the queriers' pings and nothing else, for no longer than the old 90 s. Read and not run. |
| `yara.rs` | As strict. The same assertions, through the shipped program, and now on every change. Read and not run. |
| The rest | Only names and arguments changed, or tests were added. |

## Two more, checked at `da36fc7`

Somebody who had written neither change checked these.

| Test | Verdict |
|---|---|
| `SWEEP` in `queue_loss.rs`, from 3 to 2 times 12,000 (`e9a2398`) | As strict, and a little stricter. The interface's speed, the bound on drops and the proof that it overflowed are all shares of `SWEEP`, and a first ask has had two copies since `c60192c`. Left at 3, the interface would have been half as fast again as the test says, and the bound half as high again. Retries and witnesses still cost three copies, so there is less room than before. `sweeps_slow_down_for_a_network_three_times_as_slow_too` did fail at `da36fc7`, with 9,160 drops against a bound of 6,000. [The pacer was fixed](accounting-trials.md#what-was-fixed), and the test left as it is. |
| `every_route_but_the_health_checks_and_sign_on_needs_a_token` (`58df998`) | As strict. It still tries every method of every documented route, with no token and with a false one, and demands an exact list of those that are open. The three that it adds must work before a person has a session. Signing out and the sessions' routes are not among them. It cannot show that the three give nothing away, which is left to `sign-on.test.js`. Read and not run. |

## Six more, checked at `63b727c`

Somebody who had written none of them checked these, and broke the code on purpose where the table says so. None had become looser. Two left something unguarded, and have more checks now.

| Test | Verdict |
|---|---|
| `a_top_relay_cannot_vouch_for_a_dropper_...`: five questions and a wait, where it asked eight | As strict. Losses count a second after their sweep, so the old test measured how slow the questions were. The dropper must now be named on five sweeps' losses, and four are too few, so there is no slack. It fails if the querier believes routes that it did not request. |
| `SWEEP` in `queue_loss.rs`, from 2 to 4 times 12,000 (`ece7361`) | As strict, counted in asks: the interface still needs 125 or 400 ms for a sweep, and may drop a quarter of one. The slower test fails if the rate is never cut. **But the interface now carries twice the datagrams.** With the old constant both tests fail, though every count is exact, so they say nothing of what four copies cost. They now check `SWEEP` against what a relay sends. |
| The pacer's unit tests | As strict. Only the type of an argument changed, and the test of a short queue fails if the rate is never cut. None of them tested the phases, or loss in a few parts, so we added two. |
| The console's `hosts that are switched off ...` (`c1b37e2`) | As strict. It starts a fresh lab, and keeps every assertion and limit. That earlier tests leave no host on the list was never its subject, and is not promised. Read and not run. |
| `facts/tests/logs.rs` and `tail.rs` (`125880a`) | Stricter. They demanded that a bad line be ignored, which could give an answer from old rows. They now demand that the facts be missing, and that other logs be spared. Junk had to leave the other osquery tests, where any test of a missing table would now pass for the wrong reason. Suricata's test keeps it. |
| The fuzzer's seeds (`6834661`) | Stricter: eight kinds of datagram and not seven, and an attacker that can ping. A new action changes what a saved script means, but the one saved input is a registry. |

## From `c0e1a8f` on

Somebody who had written none of them checked these. One had become looser, and is tightened as far as the new rule allows.

| Test | Verdict |
|---|---|
| The pacer's `the_limit_grows_back_fast_...` (`d988216`) | Looser, since [the rule changed](rate-limit.md): a rise is under 2% after five episodes of loss, where it was after two. In between, any fall would do. Each rise must now be under half of the last, and the second under 20%. The bound on what a short queue loses is in another test, which is unchanged. |
| The pacer's `loss_in_a_few_parts_slows_the_sweep_only_...` (`d988216`) | As strict. The same losses, and only the sixth may slow the sweep. It now lets a rise be taken back, and a new test demands that this goes no further. Neither test saw that one relay could now have the rate quartered in every sweep: see [the audit](audit.md#attacks-on-the-changes-since-c0e1a8f). |
| `strangers_hold_few_connections_...` (`67afb01`) | As strict. The same 1,200 hosts among the same strangers must each get a 200. Only the client's waiting for one reply before the next request is gone. Read and not run. |
| The console's `a watch becomes a monitor ...` (`67afb01`) | Stricter. It still demands one firing, with its exact count, and now also that 10 is not above 10. Read and not run. |
| `racing_repeats_save_one_answer_...` (`3d4da99`) | As strict. It demands exactly one answer, and after a sync a second one could not be missed. Reads without a sync are still checked on the line before. Read and not run. |

## From `bcc8b30` to `7b1ab9e`: flows, exact counts and check-ins

Somebody who had written none of them read the changes to `crates/protocol/tests`, the seeds' checks, and the lab's checkers, trials and interface tests, and ran the old limits against [the new protocol](flows.md).
Counting tests that changed together as one, and leaving out mere renamings, there are 48 changes. 18 were as strict, and 10 lost their subject on purpose. 20 were looser: 9 are tightened, the system fails the old form of 8, and 3 were tightened afterwards.
The lab's and the console's were read and not run.

**As strict (18).** The stolen agent's count, whose old figure is now demanded of `estimate`. The ceiling on hosts that are off, now tested to the host. The monitors' 149 hosts, and their 21, which are over the same thresholds.
The census's tests in `host_lists.rs`, with three rejections left to the sketch's tests. `check`, `bench`'s judge and the trials' `is_good`, which now bound or fix every count. The real LANs' firewall. The metric of one sweep for each question.
The very slow host, garbage from other routes, a witness's size, the probe with a bad witness, and the tests that now read a store's round trip or budget for the fleet's. Three more changed a fault's timing, to keep their premise:

- The hiders of `probing.rs` and `partial_hiding.rs` decide 150 ms later. Deciding at once they hide fewer (31 and 28 of 40, and 4 of 6), and each answer is still `suspect`.
- Relays that stall a query hold it for 1,100 ms. At 980 ms it is verified, and the next query still notices the four silent matches.
- The question that is answered early has a late witness. Without it both questions are answered together, and the store is still listed.

**Gone on purpose (10).** Naming relays for a silent store, for withheld witnesses, and at once in `attack subtree`, which now allows two check-in periods. Counting trips. The census as a separate question, with its quota. Listing a dark store that is out of scope,
and a closed store for its away hosts. Awaiting all 512 witnesses, so that the test of duplicates now ignores `complement_estimate`, and in a large answer `estimate` and `hosts`. Stolen agents' own verdicts, in the trials. Waiting for one sweep before the next, and not for two.

| Tightened again | Had become | Now |
|---|---|---|
| The four tests in `omissions.rs` with one honest relay | That relay was the primary of `s0`, so two of them needed no hedge at all. Two also slowed the hosts down | The primary and its successor are hostile, and no host is slowed |
| Dead collectors, and the stolen agent on a LAN | They struck a store's first relay, or its first parent | They strike the route that is in use |
| `a_top_relay_cannot_hold_a_query_open_...` | With 480 dead, any time that an honest run took | 1,200 ms, as at first. It takes 825 |
| Relays that die, flap or leave hosts out | Nothing said that they lose their stores | A primary is kept until it fails, and does not come back |
| `a_top_relay_that_drops_a_few_parts_after_congestion_...` | Deleted, though there is a fleet-wide pace again | Restored, on the time between sweeps |
| `a_relay_does_not_win_the_stores_of_others_...` | Deleted, though primaries can be won. At `7b1ab9e`, answering ahead for five hosts of each store made one relay the primary of 6 of 12 | Restored, with 4, 5 and 100 hosts. It passes since `4cd91ee` |
| `no_relay_is_named_for_a_stall_...` | The killed relay could be named | None may be |
| `congestion.rs` | Only a cold querier, only the third sweep of a silent fleet, and no proof that the interface overflows | A warm one too, the second sweep too, and the first must overflow |
| `three_lossy_layers_...` | Its large count was only `incomplete`, and had 567 to 600 witnesses | One is `verified` too, and signed and not awaited make exactly 600 |

| The system fails the old form | Old limit | Measured at `7b1ab9e` |
|---|---|---|
| A fifth falls silent | The first answer in 1,300 ms | 1,801 and 1,817 ms, and then 353 |
| A large outage is only probed | Under 12,000 requests in the second sweep | 79,646. The third keeps the limit |
| Witnesses that are only queued | 12 orders on a route | 26, or 18 from a warm querier. Agents answer 5 times |
| Questions that meet dead relays move their stores once | No store has 25 hosts asked again in the next question | 11 of the 100 stores in reach do |
| A new querier with dead top relays | No first order goes to one | It did not avoid them. It does since `ea811c4`, and the old test is back |
| A silent fleet is probed once | Two trips | About 13,000 requests to 1,200 hosts in each sweep, after 73,200 in the first |
| The faster shared interface overflows at first | Over 24,000 asks dropped | 11,592, already under the bound for later sweeps. So only the slower one shows that the pace adapts |
| Links are out for each new datagram's first 90 ms | An exact count | Not run: by the author's note no two rounds have the same bytes, so it drops them all. Links are now out when first needed |

**Looser without need, and tightened afterwards (3).** The seeds had bounded each verified sample's error by 35% and 3 hosts, and then bounded only `count`, so no `estimate` could fail a seed. They excused any down host that the answer calls `not_asked`, without checking that it is out of scope.
The refusal of an unknown state had to name only five of the seven states, and not all.

**Checked since.** All three are as strict as at `bcc8b30`. Estimates made half too large fail 3 of 30 seeds, and calling every silent host `not_asked` fails 3 for that reason. The refusal names all seven states (read and not run).
Of the eight old forms, six were wrong, one is back, and one is the system's fault:

| Old form | Verdict |
|---|---|
| A fifth falls silent | Wrong. A store that lacks many hosts must now get a second beyond two round trips, which alone is over 1,300 ms. It takes 1,809. |
| A large outage is only probed | Wrong. Hosts rest only once they have missed two sweeps. |
| Witnesses that are only queued | Wrong. What is lacking is to be ordered again every 100 ms. But nothing bounded the orders any more, and now that rate does. |
| Dead relays move their stores once | **The system's fault,** since a dead relay should cost no trip. All 11 stores have two dead relays, and moved from one to the other. The next question takes 801 ms and not 725. A `limit_` test demands that it ends there. |
| A silent fleet is probed once | Wrong. Trips are gone, and resting hosts are asked less often: 9 times a sweep, and not 61. |
| The faster interface overflows at first | Wrong. It demanded that the first sweep do badly. That now drops 15,999 asks, and later ones 4,212 at most. |
| Links are out for each new datagram's first 90 ms | Wrong. It passes only bytes that it has seen before, which no link does. Run on five seeds, it gives `suspect` and no count. |

## From `a6fc23e` to `6b9c7c0`: wide sweeps and shared queries

Somebody who had written none of them read every changed test, checker and script, and logged which of the protocol's tests had questions that shared a query.
Only one expectation had been loosened without need. More was lost in tests that nobody had touched.

| Tightened | Had become | Now |
|---|---|---|
| `replayed_polls_...` | No bound on all the replies together. Three copies for a first poll passed | The old bound, for each relay that polled. Each now has polls of its own, so a replay draws 1,054 bytes where 428 were allowed |
| `one_agents_many_witnesses_...` | One query, and so one witness. With 16 it still passed without the rule that it guards, since the load raises the budget | It must reach two thirds of an honest host's budget. Without the rule this fails, and so do its `limit_` twin and a new unit test |
| `attack grid --batch N` | One sample, counted N times | Each copy has its own words. A batch of one is unchanged |
| The fuzzer's full sweep | 10 queries | 64 |
| `two_matches_that_answer_late_...`, and four tests of spacing and dead relays | Fewer queries than questions | The questions differ |
| Room for 32 questions, and for 100 | Half a sweep, and a sweep and a half | Two sweeps and six, as at first |

| As strict | Why |
|---|---|
| `in_overload_...` | The load and the answers demanded are both four times as large. The old load is all answered. |
| `the_same_question_twice_...` | Two wordings must still get independent samples. That one wording shares them is the design, and has tests. |
| `a_host_that_has_just_died_...` | Over 15 seeds both baselines average 440 ms. On its own seed the new one is 16 ms higher, and the old form fails by 4 ms. It fails if the patience is 200 ms and not 160. |
| `a_querier_that_is_cut_off_and_full_...` | Still two and a half times the questions that may be in flight, now 128. Read and not run. |
| `limit_silencing_a_fifth_...` | The same limits, on the mean of 16 sweeps. |
| The tests of `patience.rs` and `flow/tests.rs` | The patience is no longer learned. The latter now follow the constant, which the test of a dead host bounds. |
| `an_agent_that_is_always_late_...`, the longest questions, `grouping_by_command_lines_...` | Stricter: 50 ms and not 750, text that does not compress, and a search that must now be refused. |
| `notices.rs`, the real LANs, `test-mixed-fleet` | A new flag, a field one byte later, the same judge in two functions, and more steps. Read and not run. |

**Looser, for a reason.** `check` lets answers share a query unless it had ended when one was asked. A client cannot see when a query left, so joining one in flight is left to `a_caller_shares_no_query_that_has_left_...`.

**The system fails a stricter form.** No few stores should move the pace, but the tests of that ask one question at a time. With ten in a sweep, 15 late hosts of one store, in a fleet of 3,000, take the spread from 43 ms to 205, which is the slowest pace. [The threat model](../docs/threat-model.md#limits) admits it.

## Their subject is gone

- **Gossip and convoys:** the two tests of notes, and the fuzz input `endless-convoy`, a script for the old wire format. The fuzz targets still fail on a late answer or a timer that spins.
- **Waves:** the unit tests of `pace`, `tempo`, `width`, `overrun`, `admission`, `carousel` and `summons`. `pacer.rs`, `batching.rs` and `queue_loss.rs` test what replaced them.
- **Merging sketches:** only the querier holds one. Order and duplicates are still tested.
- **`brief` and `freshness`** are tested as `wire/sweep.rs` and `replay_window.rs`. Two tests of experiments on the old protocol run at `511407e`.

## Four more, checked at `cf9c1cd`

Somebody who had written none of them checked these. The last three were read and not run.

| Test | Verdict |
|---|---|
| `no_relay_waits_for_a_broken_segment_...`, from exactly 3 sweeps to 2 or 3 (`44d07c2`) | The old form was wrong: only 6 of 16 seeds have a third wait, since the first collector usually collects again. The upper bound is unchanged. But either form passed if every segment waited three times, so now all 24 must wait twice, and at most 4 a third time. No seed had more than 2. |
| `a_malformed_list_is_refused_...` (`9dec261`) | Stricter. A short row had only to name its line, and must now give its columns too. Four cases are new, and none is gone. |
| `tests/fleet/sensitive.rs` (`6eab95b`, `c6304ca`, `95c2b74`) | Stricter. One more route must show the secret before the mark and hide it after. The line that let an analyst search command lines went because the rule changed: the search must now be refused, and still pass once the fact is searchable. The last change only adds a test. |
| The console's `monitors.test.js` (`6eab95b`) | Stricter. It only adds steps: a secret header is masked, survives an edit, and comes with every call. |

## From `cf9c1cd` to `a63fa77`

Somebody who had written none of them checked these. The two of `eaf8379` passed without showing the limits that they name, and are tightened. No unit test was changed or deleted.

| Test | Verdict |
|---|---|
| `limit_an_analyst_can_make_sweeps_...` (`eaf8379`) | Looser, and tightened. The old test was right, and [the system changed](shards.md#clocking-sweeps-by-the-slowest-stores): ordinary questions now cause 60 sweeps in this fleet, where they caused 16. The replacement dropped that case, so it passed with no greedy analyst at all. The case is back. A second test delays every link by 40 ms, so that the fleet sets the pace: 37 sweeps as usual, 38 with short timeouts and 46 with long questions, where the old spacing gave 14, 31 and 40. **Long questions now leave another analyst 33 of 180, where they left 63.** The rest are refused at once, and no count is wrong. |
| `limit_a_store_with_two_dead_relays_...` (`eaf8379`) | The old form was wrong to forbid every large repeat under loss: one store needed them though its primary was alive, and none does without loss. But the replacement still allowed a dead primary in the next question, and none has one now. On six seeds the old spacing left 11 or 12, and the new leaves none. As `stores_with_two_dead_relays_have_found_...` it allows none, and under loss allows large repeats only where one relay is left. |
| `a_shared_query_is_answered_by_the_earliest_...` (`2e30795`) | As strict. Its two callers [no longer share a query](attack-on-shards.md), which was a fix to the system. It keeps that case, and adds two who do share. It fails if a shared query keeps its first caller's deadline. |
| `no_relay_waits_for_a_broken_segment_...` (`bbfb784`) | Stricter. The seed and the bound of three are the same, and all that passes now passed before. |

**Giving up calls sooner** (`0581603`) has no test, and was only read. It cannot lose or duplicate a save, since no call saves anything: the querier that was asked saves once, after its last attempt, and by another path.
A call that is given up can cost a second sweep. It now ends 0.1 s sooner for each other open call, and at most 0.4 s sooner, after a frozen leader's last word, so a leader that is only busy gets less grace too.

## The fix of the collapse (`12f2a59`)

Somebody who had written none of them checked these, and ran the first two and those of `overload.rs` with [the fix](bugs/01-collapse.md) undone.

| Test | Verdict |
|---|---|
| `a_fleet_that_stays_silent_...` | As strict again: the ratio is back at a quarter, beside the absolute limits. Before that it was looser, and tightened. Later sweeps had to ask under a quarter as much as the first. That is now 11,200 requests and not 76,800, and later ones are 4,000 and not 10,500, so the old form fails because the first sweep got better. But the replacement had only absolute limits, and passed if the asking never fell. It then had to fall to two fifths, and the limits are 14,400 and 4,800. |
| `limit_six_primaries_...`, now `six_primaries_...` | It pinned a weakness, so turning it round is right: the room is 215 of 384, and 132 without the fix, which fails. But it had lost its floor, and passed if there was hardly any room with or without the attack. The floor is back. The attack still takes nearly half of the room. |
| `BUDGET`, from 4.3 s to the service's 3.9 | Stricter. Every answer is due sooner. The one lower bound that follows it, in `waiting.rs`, is the same share of the time. |
| The set-up in `replays.rs` | As strict. It still replays a request of each of three relays, and still gives a verified 2 of 3 if replays use up the link's limit. |
| `relays_do_not_swamp_...` | New, and loosened after it failed, to leave three sweeps unjudged. It still judges ten answers, and fails on both of its limits without the fix. What it leaves out is [still open](bugs/76-relays-swamp-a-narrow-store.md). |
| `a_store_that_is_only_slow_...`, `a_fleet_that_is_asked_too_much_...` | New, and loosened after they failed: the first does not demand `exact`, and the second warms up. Both fail without the fix. The check of a new leader covers only its room, and nothing tests the call that copies the pace. |
| `one_machine_that_stalls_...` | New, and deleted since it passed without the fix. It had no LANs. With them it fails, so it is back, and [expected to fail](bugs/80-spells-under-long-load.md). |

## Two tests of damaged disks (`432cb5b`)

Somebody who had written neither checked `a_damaged_disk_and_two_empty_ones_wait_for_an_operator` and `old_disks_do_not_carry_on_...`. Both had begun to spoil the answer's log entry too, since it would otherwise come back, which is better than waiting.
They are as strict: no assertion changed. But no test had the first one's old set-up any more, so `damage_to_another_file_of_the_last_holder_costs_nothing` now has, and demands the answer.

The answer now comes back from the state as well, so the same person made both spoil every copy of it, again with no assertion changed. Nobody else has checked that yet.

## Three that checks of the fixes changed

Somebody who had written none of them checked these, and ran the last two with their fixes undone.

| Test | Verdict |
|---|---|
| `the_tables_in_proc_list_sockets_...` (`1288f4f`) | As strict. The old form was wrong to take the first connection with its local port, which another program may share. It still needs the listeners, and both ends of its own connection. |
| `staleness.rs` (`d5ef4e9`, `19fdf2f`) | Stricter: it waits for exactly 40 unheard hosts, and the shared set-up is unchanged. The test of a new leader's list of hosts also came to excuse a host that has checked in, which is then rightly `on`. It still fails without the rule for an old sweep, on hosts that have not, and without the rule for confirming an outage. |
| `costly_scopes_hold_up_...` (`defe8d7`) | As strict. The old question had become cheap, and the new one does the same work on `host`. The test fails if the costly questions ever come first, and it fails if askers do not take turns. |

The tests of bugs 18, 39, 42, 43 and 45 that had not been seen to fail now have been, each with its fix switched off. Without its deadline, `ask` took 14.2 s.

## The narrowed wait (`7ad624e`)

Somebody who had written none of it checked [that change](bugs/10-late-host-never-counted.md), and compared its tests with those of `5bb9bfa`. All three are stricter than they were there. They were looser than at `6f3b8a4`, and two need not have been.

| Test | Verdict |
|---|---|
| `one_that_does_so_in_a_slow_store_...`, `a_primary_that_also_fills_the_uplink_...` | They kept every seed, delay and demand of `5bb9bfa`, and added the interval and a second answer. But they went back to pinning a `verified` 0 for a running match, which no limit requires. They now demand the true count in both answers, as `nor_does_one_that_gathered_them_early_in_a_slow_store` and `a_primary_that_also_fills_the_uplink_hides_no_match`. |
| `a_very_slow_host_in_a_fast_store_...` | Stricter than at `5bb9bfa` in the same way. Its one missed answer, 9 of 10, is what the limit on a dead host's cost demands. |
| `a_host_that_has_just_died_...`, and the flow's unit tests | Their limits are those of `5bb9bfa` again. |

The narrowed wait was sound, but took a first late host for dead even where it was the only match. The second relay made one hostile relay harmless, and not two. Both are since mended.

## Two tests of a damaged last copy (`61a5109`)

Somebody who had not written the change checked it.

| Test | Verdict |
|---|---|
| `a_damaged_disk_and_two_empty_ones_...`, `old_disks_do_not_carry_on_...` | As strict. They demand that nothing is claimed while a last copy cannot be read. Their old damage no longer has that effect, since the answer now comes back, so they also spoil each copy of it. No assertion or limit changed. `damage_to_another_file_of_the_last_holder_costs_nothing` and `old_disks_get_back_an_answer_...` keep the two old set-ups, and demand the answer. The second was missing, and was added. |

## The longer waits and the hosts' own room (`5a33780`, `2b9374a`)

Somebody who had written none of it checked these.

| Test | Verdict |
|---|---|
| `nor_does_one_that_gathered_them_early_in_a_slow_store`, `a_primary_that_also_fills_the_uplink_hides_no_match` | Stricter. Every seed, delay and case is kept, and the first answer must now have every match. |
| `bytes() <= MAX_BYTES` in `older_matches.rs` | It now bounds only the shared room, so the whole may be larger: by 100 bytes a host, which a new assertion checks from the questions themselves. That is the fix's recorded cost, and no fault test's limit. The flood is unchanged. |
| `two_of_three_relays_...`, `..._very_late_...`, `..._rarer_questions` | Stricter: they gained assertions or cases. |

## A slow write of the replay window

| Test | Change |
|---|---|
| `an_agent_that_is_killed_never_gives_a_second_verdict` | It took for granted that this machine writes within 250 ms, after which a reply may leave first. It now asserts that the record came before the reply, or else that the reply was held for the disk, and kills the agent once the record is there. The rest is the same. It passes with every write held up for 700 ms. |
| `a_reply_waits_until_its_sweep_would_outlast_a_power_cut_...` | The same assertions, with no limit on the real write. So it shows on any machine that the write comes before the reply. |

## The audit, as it came into the project (`937d01d` to `d164aa3`)

Somebody who had written none of it compared `audit/` with the first list and checker, by their syntax trees. No promise was dropped or weakened, no limit was raised, and no old scene or load was softened. Two things were looser, and are mended.

| Difference | Verdict |
|---|---|
| The scene that restores a backup | **Was looser.** It empties all five disks, so the reads at the end could not show what earlier scenes had cost any one querier. Everything is now read from all five before the backup too, for R3, B9 and D65. That has been played once, alone. |
| B7 counts questions about a store that was not hidden | **Was looser,** since they also enlarged the 5% that may miss. They can no longer make up for the others. |
| D60 counts silent matches | Right. D61 says that a host that has matched counts until it says no, so the old check contradicted the list. The host must truly have matched in the 10 s before it was last heard, which is the age that its facts may have. A monitor that fires one host too soon is still caught. |
| Wrong dates, full disks, costly questions, and what a restore may lose | Each excuse needs an event or a question that only a new scene makes. A date must be off by exactly what a querier's clock was, which is hours. |
| Old disks are renewed after a restore or a replacement | Needed, since an earlier disk is then rightly refused. |

On seed 8301, which has only the old scenes, both checkers gave the same figures in every old row but B7, which has four more trials. The first checker cannot judge the later records, since it knows no wrong clock or restore.
Eleven new lies were all caught, and three of them joined the self-test. The self-test missed one of its 52, because it could plant facts on a host that would not keep them. It now picks a steady host.

## Four more that checks of the fixes changed

Somebody who had written none of them read these.

| Test | Verdict |
|---|---|
| `an_agent_that_is_killed_...` | It kills the agent at once, as before, unless the record is missing and the reply took 24 ms or more. Then it is looser, so on a busy machine only `a_reply_waits_until_its_sweep_...` shows the order. |
| `the_other_queriers_leave_the_sweeping_...` | As strict. It still needs a round in which the others swept nothing, and excuses only logged trials in the rounds before it. |
| `only_the_next_leader_sweeps_...` | Was looser, since a trial from before the questions could excuse a sweep. It now discounts only those since. |
| `the_match_of_a_copy_that_reaches_no_querier_...` | As strict. Its old set-up is now a test that passes, and it is expected to fail on a harder one. |

## Limits that demanded a wrong count, and races in the rigs

Somebody who had written none of these checked them, and found each as strict as before.
The four expected failures check the interval first, with other words, so a wrong interval still fails them. They no longer tell `verified` from a flag by an equality, but a flag would end the expected panic, and so fail them too.
The many calls test what happens to 300 open calls, and all are still open at the cut. That test no longer opens 300 connections at once, which it never asserted anything about.
The freeze only waits longer, and leaves the child to be reaped. The copy has the same bytes, length and mode.

| Test | Change |
|---|---|
| `limit_matches_that_relays_know_beforehand_...`, `limit_hiding_that_the_fleets_silence_explains_...`, `limit_relays_that_know_the_very_hosts_...`, `limit_relays_that_probe_each_segment_...` | They are now `hiding_..._is_flagged`, and [expected to fail](bugs/new-hidden-hosts-look-crashed.md). The attacks, seeds and other assertions are the same, and any other failure still fails them. Only the demand for `verified` became one for a count that is right or flagged. |
| Every test in `crates/tallyproof/tests/fleet/` that freezes a node | The rig now returns once all the node's threads have stopped, as the lab's does. On a busy machine they could go on answering after the signal. No assertion or limit changed. |
| `many_open_calls_end_once_a_silent_leader_has_a_successor` | Its 300 calls begin ten at a time. On two busy cores it once failed before its fault, since not all the calls came to run. All 300 are still open at the cut, and the assertions are the same. |
| The ledger's tests that keep a copy of a disk | The copy has the same bytes, and keeps the journal's hole. The suite writes 1.3 GB where it wrote 3.4 GB, on a disk whose stalls of 2 s count as faults. |

## The slow write, checked again

Somebody who had written none of `355fcee` checked it, and broke the code on purpose.

| Test or change | Verdict |
|---|---|
| `a_reply_waits_until_its_sweep_...` | As strict about the order. It fails if the gate opens before the sync, and if a reply does not wait for the write. But nothing showed any more that the real limit is not zero, so `a_reply_waits_for_a_slow_write_for_a_quarter_of_a_second` does. |
| The fix in `window.rs` | Sound. Its test fails if a sweep is passed over during a slow write. The gate's four tests passed 30 times in a row, and with every write held up for 700 ms. By reading, a disk that takes just under the limit for every write is always waited for, so its host answered only four sweeps a second. That is now fixed. |

The same person then changed this one, and another checked it against its first form.

| Test | Change |
|---|---|
| `an_agent_that_is_killed_never_gives_a_second_verdict` | Its steps and assertions are the first ones again: the agent is killed at once, with no excuse. An agent then waited for a write without limit, which is now a setting, `longest_write_ms`, and the test's agent has it. With every write held up for 700 ms the test passes, and it fails if the agent waits only 250 ms. It is as strict as it first was. The setting stays, since without it the test must either excuse a late record or fail on a stalled machine, and the gate's own tests cover the default. |
| `World::restart_querier`, the largest-order test and the gate's tests | Sound. A restarted leader always has a new term, the largest order now has less room, and the gate's limits are as they were. |

## A second look at the two tests that excuse trials

Somebody who had written neither the tests nor their changes broke the querier on purpose, in one way at a time.

| Test | What was broken | Verdict |
|---|---|---|
| `the_other_queriers_leave_the_sweeping_...` | Every querier sweeps for itself. | It failed, with four sweeps. As strict. |
| `only_the_next_leader_sweeps_...` | Nobody waits for the next leader. | It failed: four swept after one election. As strict, except that a trial which shares its sweep with a question would excuse that one sweep. |
| `a_question_leaves_a_deposed_leader_...` | A follower never leaves a deposed leader. | It failed. The fix is sound. |
| `a_leader_gives_way_for_one_store_...` | Trials do not compare stores and top relays. | It failed. But the fix let bursts of losses move the lead by chance, which [bug 74](bugs/74-a-leader-that-hears-less.md) now covers. |

## Terms in the simulator

| Test | Change |
|---|---|
| The lab's simulated fleets | Their queriers now send terms, as real ones do. That changes every sweep's ID, and no limit or assertion. |
| `a_store_of_thousands_on_dsl_...` | It still sends none, so it plays exactly what it did. With terms it showed [a bug](bugs/new-a-large-store-on-dsl-is-swamped.md). |
| The protocol's tests | Most still send no term. With term 1 in every world, 401 of 404 gave the same result. `hiding_that_looks_like_overload_...` refused more questions, `aggregates_that_stolen_agents_spoil_...` lost some budget, and the expected failure `a_busy_querier_whose_link_narrows_...` flipped. Whether that is chance was not found out. |

Somebody else read the change to `a_store_of_thousands_on_dsl_...`. It is as strict as it was: its seed, store, load and both assertions are the same, and so are the bytes that it sends. Real queriers send terms, so its twin matters more. That was expected to fail, and since `0ffc8bcd` demands the same of all 32 terms, which is stricter.

## The tests of repeated changes and of rollbacks (`4d388d06`, `8c26cbc1`)

Somebody who had not written the changes read them, and ran the tests.

| Test | Verdict |
|---|---|
| `after_a_lost_change_removals_win_...` | As strict. It still demands an exact count of audit rows. The second belongs to a revocation whose log entry is spoilt, which the test always required to come back, so the old count demanded a loss. |
| `assert_it_stays_out` | Stricter. It needs the same reason within the same time, and now also fails if the disk is seen to be ready first. |
| `a_lost_change_takes_no_later_row_whose_log_entry_is_lost_too` | Stricter. Only `should_panic` went. |
| `a_secret_is_cut_short_...` | As strict. The new fields describe a logged change, which was the only kind before. |
| `a_replay_that_is_cut_short_...` | As strict. It now waits until all four have caught up before it stops two, and asserts the same. |

The same person took `should_panic` off `a_token_outlasts_the_destruction_of_the_token_that_made_it`, with a fix, and moved the restart in `answers_that_come_back_late_hide_no_newer_match` into its helper, for another test to share. Its steps, its 40 answers and its assertions are the same.

## The watch that shows a rise

Somebody who had not written the change read it, and ran it three times beside a busy loop.

| Test | Verdict |
|---|---|
| `watch_shows_a_rise_while_its_answers_are_suspect` | As strict. It took for granted that the facts change within the watch's 9 s, which is the test's own speed and no promise. The fault, the interval and the assertions are the same. It still reads four answers at least, and the rise must show by the second answer after the change. Other tests show that `--times` ends a watch. |

## Helpers that were split out of the protocol's tests

Somebody who had not written the changes read every line that `9b888aa9..e68d868c` took out of `crates/protocol/tests`.

| Tests | Verdict |
|---|---|
| `late_hosts.rs`, `modest_load.rs`, `overload.rs`, `pings.rs` | As strict. Each helper has the same fleet, seed, faults and steps in the same order, and no assertion changed. |
| `thousands_of_old_orders_...`, and three others that lost `should_panic` | Stricter, with the same workload. A restarted querier now has a new term, as a real one does. |

The same person split helpers out of `churn` in `history.rs` and `damage_the_journal` in `disks.rs`, with the same steps. `a_process_that_hands_over_...` now starts from a listing of its own process alone, so that no other's end can make it pass. Somebody else read those three, and the renamed call in `notices.rs`: the last of the three is stricter, and the rest are as strict.

## The fault check's operator

Somebody who had not written the change read it, with the rules that judge its history.

| Test | Verdict |
|---|---|
| `tallyproof-lab check` | As strict. No rule, limit, seed or choice of faults changed. It acts only when every unready querier calls for an operator, as it did before the call was reworded. A call while most disks are undamaged still breaks promise 6, and every saved answer must still read back from every querier afterwards. Renaming `damaged` is what the guide says, and now has the queriers read the kept store too. Later damage may fall on that store and not the live one, as it can on a real disk. |

## Two rules that were undone (`fbb97869`, `9df3167d`), and the file server's test (`d94bb3ff`)

Somebody who had not written the changes read them, and ran the five protocol tests with and without the rules. With the rules put back, the two new tests fail, and the three that are expected to fail do not. Nothing of either rule is left in the code.

| Test | Verdict |
|---|---|
| `so_it_is_in_any_term`, `hiding_in_a_larger_late_fleet_...` | As strict. Both are line for line as they were before the rule, and are expected to fail again. |
| `so_has_hiding_whose_lateness_varies` | Rightly removed. It showed a way round the rule, and without the rule steady hiding is enough. |
| `nor_do_they_depose_the_primary_in_any_term` | The same body. It is expected to fail, and its bug is listed as open. |
| `a_primary_that_leaves_hosts_out_is_replaced_...` | New, and sound. It demands the exact count and another primary. |
| `one_machine_that_stalls_in_a_late_fleet_...` | New. `57cfd097` dropped its demand for a verified answer, so that refusing everything would have passed. Only one of its 60 is verified, which is too few to lean on. It now asks 15 more, a second apart, and demands one among those. Five are. Somebody else checked that change (`42869e9f`): it only adds a demand, after the old one, and 23 runs gave the same answers. |
| `a_file_that_is_ever_listed_is_not_passed_over_...` | Stricter about wrong answers. It has one more case, and fails without `hides_changes` or without the extra passes. But it no longer runs under their limit of 3 s, which made it depend on the machine's speed. So no test in `walk.rs` would notice if that limit were too short. |

## Ports that a test hands to a node

Some tests open a querier's ledger themselves and then start that querier, and some do the same with a relay's port. A program that another test is starting holds copies of all the tests' sockets for a moment, so the node could find its port taken, and exit. That was not seen in those tests. A small program that does the same on two busy cores failed 20 times in 1,868, and never in 1,509 once it waited for the port. The tests now wait too, and nothing else in them changed.

Somebody who had not written the change (`d1d74abc`) read it. The tests are as strict. Each waits only for a port that the test itself had held, and fails if that is never freed. No assertion, fault, limit or workload changed, and a node that cannot take back its own port after a restart would still fail its test.

## A session that ends while its page loads

| Test | Change |
|---|---|
| `groups decide the role, and an admin can end a person's sessions` in `sign-on.test.js` | It ended the session about 50 ms after the page was drawn, and then clicked "History". If the page's first requests were later than that, they were refused, and the console rightly showed the sign-in page, which has no such link. With delayed requests it failed in that way. It now waits until the page has loaded. Its other steps and its assertions are the same. |

Somebody who had not written the change read it. The test still requires the 401 at every querier and the message on the page, so it is as strict.


## A watch whose first answer is not exact

| Test | Change |
|---|---|
| `a watch shows growth while its answers are suspect` in `console.test.js` | It failed twice, with "from 3+" where it wanted "from 3". The first answer had the right count but was not `exact`, and "3+" is how the console must show that. It was not exact because [the lead moved for nothing](bugs/new-the-lead-moves-between-two-outages.md), which is a bug of the system and still open. The test's workload is the same, so it still meets that bug, but no longer fails for it. The test now reads the first saved answer, and requires "3" if that is exact and "3+" if not. It still requires an exact 3 and then an exact 43 in the headline, but no longer that the very first answer is the exact one. |

Somebody who had not written the change checked it. The old test was wrong: nothing promises that the first answer after a third of the fleet goes dark is exact. The new one gives up only that. It still requires the count 3, and the "+" exactly when the saved answer is not exact. But it read the advice only after running `history`, while the watch went on, so a later "43+" could have failed it. It now reads the advice in one step with the headline of the exact 43, and passes over a saved answer that has no count, as the console does. The checker did not know the cause, which was found afterwards.

## A simulated host that leaves before it signs (`5aecf897`)

Somebody who had not written the change read it, and replayed its seed.

| Test | Verdict |
|---|---|
| `must_be_verified` in the simulator's `seeds/promises.rs` | The old rule was wrong. It demanded `verified` of an answer that lacked one witness of eight, from a host that had given notice, said that it matched, and then gone. `suspect` is right there. Such a host now counts as any other that is down without notice, and only if it is both withheld and really away. No limit, seed or fault changed, and every other check of the answer still applies. In 1,000 fresh seeds, with 2,875 answers that had to be verified, it excused no host. |
| `no_witness_is_promised_of_a_host_that_has_gone` | It was `the_last_of_eight_witnesses_arrives_over_an_honest_path`, and has the same seed and body. It and five other seeds' tests are no longer expected to fail. |

## A slow cure, and what a lone querier heard

| Test | Change |
|---|---|
| `so_does_one_that_is_cured_two_hosts_at_a_time` | It was expected to fail. It now passes, also cures one host at a time, and demands that every step is verified. |
| Both tests in `heard_alone.rs` | They ask the lone querier one more question before the copy is made, so its peers are frozen for longer. That [lets its connections fail first](bugs/r3-new-heard-without-a-majority.md). The checks are the same. |

A model that had not written the changes read them, and found the first stricter and the second as strict.

## A lone querier's "no" (`5edca2ea`)

| Test | Change |
|---|---|
| `a_copy_that_started_in_an_outage_is_found_after_it_and_hosts_that_restarted_are_counted` | It required a `verified` [0, 0] of a querier without a majority, which is [a wrong answer](bugs/new-clone-waits-at-a-cut-off-querier.md) if the others know of a clone. It now requires the reason that is given only in place of a `verified` 0, and that neither host is failed, unheard or switched off. |

Somebody who had not written the change read it. Those three are all that could have widened the old interval, since such a querier counts hosts that are away or cloned as unheard. The faults, the waits and the later steps are the same, so it is as strict.

## Monitors that are checked early (`7faf067b`)

Somebody who had not written the change read it, and ran the tests with early groups and third questions switched off. Four failed, the first below among them.

| Test | Verdict |
|---|---|
| `healthy_monitors_ask_again_in_time_after_a_suspect_one_has_met_a_silent_fleet` | Rightly replaced. It was expected to fail, and only added up `Rest::after`, so no fix that keeps the rest could pass it. The new one plays the same group of 4 s, and its limit is stricter: both answers by 6 s, where the next check only had to begin by 7 s, and then the full rest. But it is told that the leader misses hosts after 1 s. Only runs by hand show that a real leader does. The case in which nothing tells the leader is still expected to fail, as `they_do_so_even_if_nothing_shows_a_silence_that_begins_in_their_rest`. |
| `a_rest_is_put_off_for_one_check_that_confirms_trouble_and_then_taken_in_full` | Moved to `rest.rs`, line for line. |

## A call that was given up, and still seemed open

| Test | Change |
|---|---|
| `an_exact_copy_asks_the_next_querier_while_the_first_keeps_it_waiting` in `clones.rs` | It is expected to fail, and once passed in CI although nothing had been fixed. Its stand-in let a second call through while the first was open. The likely cause is that a program which another test was starting held a copy of the socket that the client had just closed. The second call must now also come within 2 s, and a client that waits in turn takes 3 s. It no longer passes that call on to a querier. |

Somebody who had not written the change read it and ran it. The old test was wrong, since an open socket did not show that its caller was still waiting. The new one is stricter about the bug that it shows, and gives up only the check that the second call's reply is used. `a_clone_reports_to_the_next_querier_while_the_first_keeps_it_waiting` still requires that a querier takes such a call. The test fails for the right reason: the second call came after 3.3 s, with the first closed. Load can only make that later. With `post_urgently` in place of the notice's `post` it passed, with the second call after 0.5 s and the first still open. It cannot hang while the client tries both URLs, but its `accept` has no limit, so a client that never tried the second would hang it. Whoever mends the bug should add one.

## A querier that is cut off just after a save

`a_querier_that_is_cut_off_soon_serves_no_token_…` froze two queriers of three as soon as an answer was saved, and demanded that answer of the third. But the entry that marks it as saved commits on two disks, and a querier that cannot catch up is promised to give 503.
With the third at the lowest priority on a busy machine, it did so in 7 of 64 cuts, and in none of 64 once it had served the answer. The test now waits for that. Its assertions and limits are the same. Nobody else has checked this change.

Its other failure, in 1 run of 8, was the client's fault. It repeated a question after a reset, but not after a clean close, which can follow a refusal that did not read the request's body.

## A key for each run

[runs.md](runs.md) changed what these tests stood for.

| Test | Change |
|---|---|
| `an_agent_that_has_lost_its_disk_never_answers_an_old_sweep_again` in `path_attacks.rs` | It was expected to fail, and stood for a second verdict under one keystream. A new run still answers, but with its own. `runs_with_one_verdict_on_one_sweep_share_no_keystream_and_no_request_for_a_witness` in `runs.rs` checks that. |
| `an_exact_copy_asks_the_next_querier_while_the_first_keeps_it_waiting` in `clones.rs` | It was expected to fail, and demanded one way of finding the copy. `the_match_of_an_exact_copy_is_not_missed_while_the_queriers_keep_it_waiting` demands the outcome, with every querier stalling. |
| `a_copy_that_started_in_an_outage_is_found_after_it_and_hosts_that_restarted_are_counted` | Hosts that restart while there is no majority no longer say no during it, when no answer rules anything out. It now requires their matches during the outage, and a `verified` 0 after it. |
| `a_querier_that_missed_a_clones_report_does_not_rule_its_match_out` | Its copy now reaches no relay, or the original would find it and the querier would have missed nothing. The checks are the same. |
| `greeted` in `replay.rs` | It took any datagram for a hello, and so asked an agent that was only greeting while it waited for leave. It now waits for the hello. |
| `await_first_request` in `clones.rs` | It also takes a copy that was refused at its first request. |
| `queriers_that_come_back_to_a_large_fleet_call_on_an_agent_that_started_without_leave` in the lab | It looked for a roll call in a log. Its successor requires that the host says no. |
| The last line of the test of old relays in `layers.rs`, and the unit tests of solitude, roll calls and `note_move` | They went with the code that they tested. |

## An alarm ends only on evidence

[The rule for recovery changed](monitor-clearing.md). Nobody but their author has checked these yet.

| Test | Change |
|---|---|
| `an_unheard_store_without_earlier_matches_does_not_keep_a_monitor_firing` | It demanded the false recovery. `an_unheard_store_holds_up_recovery_and_does_not_mask_the_next_outbreak` replaces it. |
| The other tests in `monitors/state.rs` | They give checks, and no longer answers, since the state no longer estimates from an answer. Matches that go missing are given as `unconfirmed`, as in a real check. The expected events are the same. |
| `a_monitor_does_not_recover_while_its_question_fails_on_many_hosts` | Its last step expected a recovery while five hosts failed. It now expects just those to be awaited, and a recovery once they say no. |
| `a_monitor_whose_alarm_lacks_some_of_its_matches_waits_to_hear_every_host` | It finds the host in `awaited_hosts`, and no longer in a warning. |
| `Receiver::events`, `settled_events`, `an_outbreak_fires_once_though_two_leaders_die_and_one_is_in_mid_call` and the console's first test of monitors | They pass over `monitor.changed`, whose number depends on how much of an outbreak a sweep sees. It has a test of its own. |
| `releases.rs` | It compared `unconfirmed_count`, which changes at the first check, so it began to fail by chance once the archive's hourly monitor was due. It now checks that the monitor has kept both matches. |

## Datagrams of version 5, and the path with no relay

Somebody who had not written them read the changes to tests in `f77868e3`, `abaf9560`, `6e1a25ab`, `b3481ee2` and `04303504`. The tests that start real processes were read and not run.

| Test | Verdict |
|---|---|
| The replayed hello in `attacks.rs`, and the passes in `rotation.rs` | Stricter. An old hello now never moves a host, and the orders themselves must have passes. |
| `a_host_that_has_gone_back_to_an_earlier_release_...`, `orders_get_through_top_relays_of_a_release_...` | Rightly gone with the code for programs of 0.2.0. A test of later releases' fields takes the second's place. |
| `..._and_no_question_passes_for_a_scan` in `access.rs` | As strict. The text is now a plain question, and `one_host.rs` shows that it starts no scan. |
| `stolen_agents_depose_no_primary_whatever_is_lost` | It is expected to fail, and now asks more of a fix: 60 seeds, where it had two terms. Its plain twin passes only because its seed is among the five in six that do. |
| The lab's `attack` tests, `the_first_seeds_keep_every_promise` | Stricter. They run as before with the path blocked, and again with it open. Only the open runs excuse a store whose relays are all down. |
| The hidden store in `presence.rs` and `outages.test.js`, and `hostile/tests.rs` | The same checks, with the path blocked, since they are about what relays alone can do. The first has a twin with it open. |
| The chosen seeds, and the large stores of `load.rs` | Looser: they ran only with the path blocked, which is not the default. The store on DSL and eleven seeds now run both ways. Seeds 9,801,022 and 9,704,651 [fail with it open](bugs/new-hosts-that-the-direct-path-does-not-ask.md), and have a test that is expected to fail. |
| The four tests of hiding that were expected to fail | Each is now a plain test. It demands the exact count with the path open, and with it blocked all that it checked before. |

## The other tests that changed from `23f36eb5` to `cf6778ca`

Somebody who had written none of them read the lines that each commit removed from a test, apart from those of the datagrams' version 5 and the path with no relay. Only the tightened tests were run for this.

**Tightened**

| Test | What had slipped |
|---|---|
| `three_lossy_layers_count_exactly_at_any_size` | The true complement fell from 4,800 to 1,200 and kept its bound of 720. The bound is now 360, which is about as many standard deviations as before. |
| `an_outbreak_that_loses_its_room_is_noted` | It passed whether or not the outbreak lost its room. It now requires the loss and the note. A test in `asking/earlier_matches.rs` finds the outbreak on the disk. |
| The lab's judge | It excused any match that an answer called dormant. A simulated answer may now have none. `bench` and `attack` still take the answer's word for that. |

**Looser, since the promise changed**

| Test | Verdict |
|---|---|
| `three_of_five_save_and_look_keys_up_and_it_takes_four_to_deny_an_id` | Three disks cannot deny an ID. It still requires that they save and look a key up, and that four deny. |
| `a_copy_that_started_in_an_outage_…` and the rest of [a key for each run](#a-key-for-each-run) | That table is accurate. `out_of_touch.rs` still checks a lone querier's reason. |
| `a_host_that_enrolled_since_the_backup_outlasts_a_rotation_after_its_token_has_ended` | It now has a keeper. With none, that host is still turned away, and is inside the interval once it has called. |
| `stores_that_are_kept_from_saying_that_they_have_opened_are_flagged` | It lapses the notices itself, so it shows only the rule and the flag. `opening.rs` among the fleet's tests shows that real queriers apply it. |
| osquery's stale, partial and unreadable rows | Partial rows are given and marked, where they were missing. Each mark is asserted. |
| `language.rs`, `lint.rs`, the lab's warning about versions, and `/opt/[a` | Each old input has a new meaning. The old check remains on an input that still has the old one. |
| The audit's D42 and D51 | Stricter. A late enrolment is excused only in an answer that says that the restore is unfinished, and a revocation is no longer repeated. |

**Looser in effect, and left so**

| Test | Verdict |
|---|---|
| `console.test.js` and `outages.test.js` | Their assertions are as strict, but they run without the path with no relay, which is not the default. The console's other files run with it. |
| The monitors' tests that leave out `changed` | They would not notice a needless `changed` after a change of leader. |
| `running_programs = false` in the rig and two scans | Those tests are about paths. `scanner/disks.rs` covers running programs. |

**As strict, or stricter**

| Test | Verdict |
|---|---|
| The one judge | Every rule of the old judges of `bench`, `attack`, `simulate` and the seeds is in it or in its caller. `an_answer_that_names_no_unheard_hosts_…` stood for an excuse that no longer exists. |
| `registry/src/meter.rs` | It skips only a signature that the same thread made, for that key and message, and only in the scoreboard. |
| Seed 10,103,028 | The shorter text has one source, so only the store's name is free. |
| `revocations_that_follow_a_destroyed_change_…` and `after_a_lost_version_…` | They destroy the spare too, so they lose what they lost before. |
| `restore()`, `without_keepsakes_…` and the lab's `a_backup_…` | The first loses the keepsakes, so its callers still start from the backup alone. The others only wait for the right thing. |
| The tests of trends, `cases.json` and `await_verdicts` | The trends moved with their figures. The others follow `complement` and "at least". |

## A dormant host's name

`an_expired_host_is_dormant_inside_the_interval_and_comes_back_with_its_key` let a new machine take a dormant host's name. It now requires a refusal and the same interval, and then enrols that machine after a revocation. Nobody else has checked this change.

## The audit, with the path with no relay and a key for each run

Somebody who had not written these changes read them, and did not run the audit.

| Check | Verdict |
|---|---|
| B11 | Rightly looser, since hidden hosts can now be heard. A `verified` answer passes only if every hidden host in its scope has its true verdict, and there are always some. |
| `was_silent` | Right. A host is surely silent only if both paths are cut. The scenes of hiding now block the second too, at the start or at the end. |
| D1 and D67, for hosts on an older disk | Rightly looser until the dismissal. A18 requires that such a host is listed, and never says no meanwhile. |
| D60 | Rightly looser. It allows a second `firing` only if the event says that the monitor was clearing, and few enough hosts in reach truly matched then. |
| A8 | New. A revoked host is left out of the least count only, which is right. |
| `a_host_that_crashes_or_loses_its_data_is_not_taken_for_a_clone` | As strict about clones. It allows only the warning that the path with no relay was down. |

## Monitors, revocations and the audit, up to `92b359b6`

Somebody who had written none of them read these changes, also those that the sections above call unchecked. Only the tightened test and the seed were run for this.

| Test | Verdict |
|---|---|
| `an_outbreak_fires_once_though_two_leaders_die_…` | Looser, and tightened. A `monitor.changed` could stand in for the repeated call. The second call must now equal the first. A needless `changed` still passes after the first kill, but not after the second. |
| `an_unheard_store_holds_up_recovery_…` | Stricter. The old test demanded a false recovery. This one forbids it, and demands a second firing and a true recovery. |
| The other tests in `monitors/state.rs` | The same events or more exact ones. They are now told who is awaited, so only the fleets' tests show that this is worked out rightly. |
| `…_fails_on_many_hosts`, `…_waits_to_hear_every_host` | Stricter. Each names exactly the awaited hosts, and still demands the recovery. |
| The helpers that pass over `monitor.changed` | As strict about every older event. One test demands exactly the new hosts, but without loss or a change of leader. |
| `releases.rs` | As strict. `unconfirmed_count` tells of the present. Both hosts must be in the monitor's stored set of matches, which was not checked before. |
| Stale rows in `facts/tests/logs.rs` | Stricter. A stale query is marked unknown where it was missing, and a new test demands that a guard on it fails. The helper drops the mark on all of `osquery`, whose effect that test checks. |
| `a_revoked_host_that_a_restore_forgot_…` | It is new, and replaces nothing. It demands one rotation, but not that none was due before the revocation. Only the test beside it shows that the old keys then read nothing. |
| `TRUST_S` in `revocation.rs`, from 20 to 60 | As strict. It is the querier's setting too, and the refusal is demanded at that very time. |
| `an_expired_host_is_dormant_…` | Stricter. It adds a refusal, and keeps the later steps. |
| The audit's D60 | Looser, since a clearing monitor may fire again, and only if the true count had fallen. It does not notice a new match that `changed` leaves out. |
| The audit's D61 | Stricter. A host that matched throughout now counts even if it was never heard. |
| The audit's D67, and its scene of older disks | **Looser, since the product promises less.** A crashed host on an old or empty disk is owed only after an admin's dismissal, which the scene gives once it is listed. A18 demands the listing, and forbids a no before then. No scene leaves such hosts for long. |
| Seed 10,103,028, now a plain test | Stricter, with the same seed and body. **It shows no fix.** It already passes at `ceee929b`, and we found no change aimed at its fault, so its losses have probably just moved. [That fault](bugs/72-stores-with-an-honest-route.md) has lost the test that showed it. |
| The four tests of hiding in `hiding.rs` and `partial_hiding.rs` | Stricter. The same attacks must give the exact count with the path open. With it blocked they keep their figures, and record that the attack still works. The path is opened without loss. |
| `load.rs`, and the chosen seeds with the path open | Only added to. The 32 terms still run only with it blocked. The test that is expected to fail stops at 9,704,651, so it never plays 9,801,022. |

`a_hidden_store_is_counted_by_the_direct_path_and_still_listed_as_cut_off` was new, and could never pass: it hid a tenth of a fleet whose path carries 2%. It now has a tolerance of 12%, and the same assertions.
It then showed that an operator could confirm hosts as down while that path was bringing them, which is mended.
Somebody else read both, and found that the test had been wrong and is as strict.

## Tests of timing, restated as outcomes

Tests in `crates/protocol/tests/fleet` read the pace, rounds and budgets, or demanded that an answer be slow or an attack succeed. They now judge what `outcomes.rs` measures: the time until progress shows so many hosts, waits under load, the time that a store takes to sign, and requests and bytes.
New limits are a little over what the core of `0f964949` gave. Set-ups still read rounds and primaries from datagrams, as a hostile relay can. Figures that operators see, such as a store's round trip, are still checked. [Somebody else checked it](audit-of-the-timing-core.md), and found eight things weaker. The rows say what they are now.

| Test, by its old name | It demanded | It demands |
|---|---|---|
| `while_nearly_all_stores_are_silent_…` | 20 to 49 of 500 parts repeated | At least 20 stores sought, with under 7,000 requests (5,774) |
| `a_fleet_that_is_asked_too_much_…`, `in_overload_each_question_…` | Some refusal | That, unless every answer is good |
| `a_new_leader_takes_as_few_questions_…` | A quarter of the room, after copying the pace | A gust after a handover gets some good answers, no bad one, and leaves under 3.9 s of work. A leader that copies nothing passes that too. So a second test compares how many questions the old and the new leader take |
| `near_its_limit`, `sweeps_that_only_wait_for_a_dead_host_…` | A window that the test cut, and two sweeps | A real overload first, and two answers within 1.2 s of each other |
| `a_sweep_does_not_follow_two_others_…` | Exactly two sweeps | Under 32,000 requests (29,670) |
| `a_fleet_that_stays_silent_…` | A quarter of the first sweep's requests, and no shorter spacing | Under 2 a host (1.5), and under 10 a host for 40 questions (8.4) |
| `a_relays_budget_falls_…` | A third of the budget, and then three times that | The queue does not overflow, and the store and its neighbour then sign as fast as before |
| Three tests of false echoes | A budget | The store signs within a tenth of an honest twin's time. Two agents in a store of ten may add half |
| `a_fifth_that_falls_silent_…`, `aggregates_that_stolen_agents_spoil_…` | No lower budget | The fleet is then heard as fast as before |
| Four tests of a new primary, in `paths`, `omissions` and `patience_attacks` | The first order's route | Without loss, every host is heard in under a round trip more than usual |
| `a_few_stores_cannot_change_the_spacing_…` | Four slow stores leave the spacing, and twenty widen it | Four add under a tenth to the mean wait of 100 questions, all verified. With twenty, at least 30 are verified (34) and at most 8 spoiled (5) |
| Two tests of the spread, and three of `sweep_time` | Those figures | The time to hear nine tenths, or the wait under load |
| Three tests of `room` | An estimate | Questions of a gust that are really admitted, or verified |
| `only_the_link_to_the_querier_…` | 3, 2 and 1 copies | Bytes for each question on that link, with every host heard |
| Three waits of *more* than 1.1, 1.3 and 1.5 s | Those | New tests, in which hosts and witnesses that are that late are in the answer |
| `a_trickle_of_receipts_…` | A wait of at least 2.73 s | At least five of the store's hosts heard, as then |
| `a_very_slow_host_…`, `…_looks_dead_until_…` | That a late host is missed | It is counted or listed. Until its reply comes, the querier gets the same bytes |
| `once_settled`, five `limit_` tests and the two of a slow store's scope | That the attack does harm | Only the bounds on the harm, unmoved |

`RESEED=1` and so on showed which tests passed by luck. They now use `on_most_seeds`, and `SEEDS=20` measures the rate. Evidence, deadlines and what a test puts in `on_every_seed` must still hold on each seed.

| Test | Seeds that passed | It demands |
|---|--:|--:|
| `hiding_that_looks_like_overload_…`, and its twin that was expected to fail. None may ever be `verified` | 10 of 10 at 500 ms, and about 5 in 6 at 900 | 2 of 2, and 4 of 6 |
| `aggregates_that_stolen_agents_spoil_…`, and its twin. The store's speed shows more harm than the least budget did | 6 of 12 | 3 of 8 |
| The case of 350 µs in `nor_are_those_whose_sweep_queues_…` | 6 of 12 | 3 of 8 |
| `questions_in_quick_succession_…` | 10 of 12 | 4 of 6 |
| `the_more_questions_share_a_sweep_…` | 8 of 10 | 3 of 5 |
| `a_very_slow_host_…` | 12 of 13 | 4 of 5 |
| `stores_with_two_dead_relays_…`. At most 3 stores of 100 wait for a dead relay. None did on only 1 seed of 8 | 5 of 6 | 2 of 3 |
| `answers_that_are_saved_as_suspect_start_one_…`. **Weaker:** after a real overload the leader often wants no trial | 5 of 12 | 2 of 6 |

So few seeds catch only a large fall in a rate. A demand nearer the rate would fail by chance, and more seeds would slow the suite. The scoreboard is for finer changes.

The six unit tests of a lost leader in `asking/sweeper.rs` moved to `protocol/src/forwarding/tests.rs`, with the same cases. A question whose partial answer was not `verified`, and whose next leader is overloaded, is now refused as overload.

`a_relay_is_named_for_passing_on_an_unknown_host_unless_a_restore_may_have_forgotten_it` let a forger go unnamed after a restore. Two stricter tests in `crates/tallyproof/tests/fleet/forgers.rs` replace it, for a plain fleet and a restored one: the relay is named in both, and only once it turns hostile.

`queriers_that_start_on_empty_disks_wait_for_a_restore_and_leave_the_keepsakes_alone` demanded a 401 for a revoked token at the first try. A querier may first reply that it cannot check the token yet, so that one 503 is now retried. A 200 still fails.

The three tests of an earlier release's backup demanded that its notice of switching off be in force. [A restore now ends it](bugs/r3-new-restore-revives-ended-notices.md), so they demand that the notice has been read, and that its host is unheard. For the same reason, two tests of a monitor's excuses give their host's notice again after the restore.

## The merge of takeover, healing and exact groups

[second-reading-of-the-merge.md](second-reading-of-the-merge.md) has the verdicts, and every name that is gone. The tests of trials above went with the trials.

## From `57f6bfec` to `69c2fd28`

Somebody who had written none of them read these three. The first two had gone with no word here. [loosened-checks.md](loosened-checks.md#spare-tunnels-in-the-audit) has the audit's changes.

| Test | Verdict |
|---|---|
| `a_minority_of_clocks_cannot_move_the_agreed_time_forward` | As strict. It moved with its code, and is now `a_minority_of_clocks_cannot_move_the_time_that_has_passed`. It has both old cases, in minutes since the time now runs on, and one more. |
| `an_upload_is_refused_while_others_fill_the_room_and_let_in_once_one_ends` | Looser, and restored under its name. The new tests showed that one caller cannot fill the room, and that a room frees what is dropped. None had an upload refused for other callers' bytes, or let in afterwards. |
| `hosts_that_enrol_before_any_relay_has_a_place_are_heard_once_one_has` | Looser, and tightened. Hosts may rightly be heard before their relay has a place, but the test then passed with a relay that carried nothing. Both stores must now have that relay. No host may be heard as usual while it is paused, and both must be once it runs. |

## Since `69c2fd28`

| Test | Change |
|---|---|
| `a_querier_that_is_cut_off_and_full_says_503_and_never_429` | It failed once with "it was never full". Its 160 questions with no key are fewer than the 410 that a token may have in flight, so it had relied on a race with the sweeps. It now asks 480 of those, and still 160 with a key. Its assertions are the same. |
| `no_match_is_signed_under_a_wider_question_than_the_hunt_shows` | It asserted a narrowed promise, and is now `a_match_is_asked_to_sign_a_wider_question_too`. |
| `a_host_is_judged_by_the_record_for_its_own_module_stream` | A mended PHP 8.1 beside a fix for 8.2 was a no, and now fails. The rule behind that no gave a false one for Node.js. |
| The three tests in indicators' `archives/tests.rs` | They are now real scans, in `tallyproof/tests/scanner/archives.rs`. A second reader found them as strict. |
| `a_script_is_recorded_with_its_own_hash…` | It pauses 0.1 s between writing and running. A script that is run sooner may now have no hash, which [closes a false no](finding-a-script.md). |
| `resumed_from_memory`, `another_relay_shows_that_sixteen_keepers…` | Their scenes avoid the new ways of noticing, so that they still test the old ones. A second reader found them as strict. |

## The audit, from `57f6bfec` to `80727ef4`

A model that had written none of it read the whole diff of `audit/`. Two changes were looser, and it tightened both. The next section has the second reading of that.

| Change | Verdict |
|---|---|
| A host that was heard is not silent if it, or a neighbour, held a spare tunnel to the sweeper (D4, D14, D15, A6) | **Looser, and tightened.** Any connection that was in two samples counted, even an idle one or a stuck check-in, and so did one whose packets a cut was dropping. |
| Evidence may have version 5 or 6 (D6) | **Looser, and tightened.** It must be 6 just if a group's value has a gap. The other cause is an old agent, and the audit has none. |
| A host is tunnelled only if its connections last, and its UDP to a querier was cut | Stricter. |
| A lost route no longer excuses an incomplete late record (A21) | Stricter. |
| A firewall can stop HTTPS too, and a new scene does that | Stricter. The new scene changes which scenes a seed deals out first. |
| The wording of `PROMISES.md` | It follows those changes, and drops no statement. |

The recorder now notes each connection to each querier, with the bytes that the querier's kernel has received on it. A heard host is excused only if all of these hold:

- Its UDP to that querier had been cut, and no cut or firewall stopped its HTTPS throughout.
- The connection brought bytes between two samples at some time, which a check-in seldom does. And it brought some, opened or closed between the samples around this answer, which are 0.5 s apart.
- It led to the answer's sweeper, or to any querier while one had a fault.
- The evidence counts the host as brought by the path with no relay, unless it held two tunnels to that querier.

So the rule is again that of 0.3.0: an answer may hear no host that had no way to a querier. What is left is that TLS hides whether those bytes were a receipt or a knock, and that a neighbour on the LAN may have collected the receipt, as over UDP.

A run with long firewalls then showed two right answers being blamed, as the rows of `57f6bfec` would have blamed them too. **Both mends excuse more than those rows did.** A host may keep two tunnels to the sweeper alone, and the evidence does not count such a host. And A6 held `direct_path.heard`, which is of the whole fleet, against only the hosts in the question's scope.

In [the full run](audit-of-0.3.1.md), no answer needed the excuse, and in that second run 41 did. The self-test has three new lies: a spare that carried nothing, one behind a cut of HTTPS, and a firewall that lets through one host more than spoke.

## From `80727ef4` to 0.3.1

A model that had written none of them read every changed line of the tests and of `audit/`. Two tests were looser, and are strict again.

| Test | Change | Verdict |
|---|---|---|
| `a_few_slow_stores_do_not_delay_a_stream_of_questions_about_another` | It asked one question before the stream, since it took 400 ms against a limit of 396. | **Looser:** the workload was changed to fit. The old test is back beside the new one, as an expected failure. It fails on two of six draws, so it plays further seeds after its own. |
| `steady_revocations_get_four_rotations_at_once_and_then_one_an_hour` | 24 at once, and then at most an hour apart, and at most 96 in three days | **Looser without need.** 24 is the fix. The rest are again exactly an hour apart, and exactly 95. |
| `a_rotation_follows_the_last_by_an_hour_or_a_day…` | 24 earlier rotations, where it had four | As strict. Four contradicted the expected failure beside it, which now passes unchanged, and has a twin for 24. |
| `decoys_outside_a_questions_scope_do_not_crowd_out_its_matches` | Two stores of decoys, where it had five | As strict. The old scene runs under a new name, and demands the same exact count. It demands `suspect`, since `verified` with a sixth hidden breaks the audit's row B11. |
| `one_fast_clock_moves_nothing_even_if_only_two_have_been_read`, an expected failure | It demands the earlier clock for expiry, and the later for dates. | Rightly replaced: of two clocks, nothing shows which is wrong. It claims less, since a fast clock still misdates answers, as its journal entry says. `one_clock_that_is_days_ahead…` keeps both its cases and gains one. |
| `a_host_of_a_large_fleet_asks_for_leave_soon_after_an_outage`, an expected failure | Three tests of the number of callers, and of the pause that follows from it | Rightly replaced: it compared two constants, and only a stampede of 400,000 hosts could have passed it. Ten seconds are now demanded for up to 8,000 hosts that wait, in a fleet of any size. More still wait longer. |
| `a_group_is_as_large_as_the_periods_need…` | The same three sizes, with some monitors due and not all | As strict. It has since been put back as it was, with the fix that it served. |
| `late_records.rs`, `lookups.rs`, `late/followed.rs` | `is_complete` became `gap` | As strict, and four tests also demand the reason. |
| `links.rs`, `advisories.rs`, `tail/tests.rs`, `http/server.rs`, two tests of moving relays | Renamed fields or tests, and new arguments | The same. |
| The samples of `batch v2` | A field more | The same. That version has not been released. |
| Expected failures that now pass | Only the marker is gone, or cases were added | As strict. |
| The audit's record of connections, and D6 | As in the section above | Stricter than at `80727ef4`: it demands bytes, the right querier and no cut of HTTPS. One thing is wider: a connection counts from its first sample if it is in the next. |
| The audit excuses a host that holds two tunnels to the sweeper alone | The evidence need not count it | Excuses more, rightly. Such a host had a way to the sweeper, and must still have sent bytes by it. |
| A6 holds `direct_path.heard` against the whole fleet | It took only the question's scope | Excuses more, rightly. The figure is of the whole fleet, as rule 6 of docs/evidence.md has it. |
| `roles_and_sensitive_facts_cover_hunts_and_a_hosts_facts` | Its host is paused while the hunt is started twice. | As strict. A closed hunt's name is now refused, which another test demands, and this one still demands the same codes of each role. |

A further model read the whole diff of `audit/` from `57f6bfec`. Neither ran the audit. It excuses no wrong count, interval or status that the rows of 0.3.0 caught, but three rules accept more than those did:

- D4, D14 and D15 accept a heard host whose spare tunnel, or a LAN neighbour's, brought bytes. 0.3.0 had no spares. A connection that only opened or closed near the answer counts too, and a host with two tunnels to the sweeper need not be in `direct_path.heard`.
- A6 bounds `direct_path.heard` by such hosts in the whole fleet. That takes in those that relays brought, so it is slack while many spares are open. The scene that blocks HTTPS too still demands 0.
- D6 accepts version 6 if a value has a gap. No fact in the audit has one, so such evidence would have to pass the row that compares groups' values with the truth.
