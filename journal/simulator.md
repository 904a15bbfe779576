# The simulator, and what it found

`tallyproof-lab simulate` draws a small fleet, its links and its faults from a seed, runs the shipped state machines on virtual time, and checks
[the promises](../docs/lab.md#simulate-it) against what really happened to each host. We keep it beside the protocol's own tests, because each of
those plays one story that we thought of, and we wanted the stories that we had not.

## Choices

**Real signatures.** Faking them would make a seed several times quicker, but forgery, framing and small-order parts are
what we most need to test. So fleets are small instead: 96 seeds in 100 have under 150 agents, and the rest 1,700 to 4,000,
which is enough for a sample and for stores of several parts. A seed takes about 0.4 CPU-seconds.

**Threads without losing determinism.** No datagram leaves a store and arrives sooner than the links' delay, so each thread runs its nodes for that
long alone, and then they swap their post. A LAN is quicker than that, so each store stays in one thread. The same code runs one agent or four million.
On a busy machine, though, every step waits for the thread that the scheduler kept waiting.

**No ledger.** A table picks the leader, and passes on proofs, notices and saved answers. Saving is checked on real disks, by `tallyproof-lab check`.

## What it found in the protocol with receipts

At first 92 of 200 seeds failed, over a third of them only because the hostile modes had not been written yet. The rows that name no seed came from the fleet tests.

| Seen | Cause | Change |
|---|---|---|
| A fleet of eleven took 3 s, or ran out of time (seed 22) | A witness was paced as eight hosts' share of the fleet, however small that was | Witnesses are paced by their number, and no fleet is asked at under 20,000 hosts a second |
| Under bursty loss, many honest fleets were suspect (seeds 20, 21, 36) | A burst takes every copy. A host that missed one sweep was then asked only once in each later one | The querier measures how often a whole trip is lost, and repeats for as long as chance could explain the silence |
| `incomplete` with nothing of note missing (1547, 2185) | Time ran out in a late trip for a few stragglers | An answer is complete once every host has been asked over every route |
| Suspect at the deadline, on slow and bursty links (1782, 3660) | Retries inflated the round trip, and waits of twice that left no time to repeat | The first quarter of the witnesses are timed, and a small fleet is not given the long wait for a stall |
| An idle sweep listed a store that was in reach (2352, 3805) | It had 3 s, too little for its repeats | It has 4.5 s |
| A host was missed on links that lose nothing (2605, 3119) | The second trip ended as soon as the witnesses were in | It lasts a round trip if anyone is unheard |
| A store with one route left counted 98 of 100 | That trip ended before the relay could ask again | It waits for that, where the first route has failed |
| A store 600 ms away was never counted | Nothing waited for it | A store that was heard lately is waited for |
| A fleet that was all said to be off stayed so (109, 165) | With nobody expected, the sweep ended before any receipt | The first trip waits for someone, and late receipts end notices too |
| A top relay that dropped a subtree was not named, and its stores' relays were | Only the last relay of a route was blamed | The highest relay with no heard store below it is named |
| Any top relay could clear a dropper | The route on a reply was believed | Only routes that were requested count |
| A full link dropped 29% of every fifth sweep's asks | The pacer sped up in steps of a sixth | Steps of an eighth |

For bursts we weighed two other rules, and built neither. Insisting in every fleet of up to 5,000, as the first release did, makes a dark store cost each
question seconds on clean links too. Insisting at any size lets one stolen agent that never signs do the same. The measured rule has one cost: a
querier that has just started assumes the worst, so its first suspect answers take about 3 s.

Three limits were left:

- **One slow host in a quick store is not waited for,** and is listed as unheard. Otherwise one stolen agent could slow every answer.
- **A link that needs 400 ms for a sweep of 12,000 hosts keeps dropping asks,** at times a whole sweep's worth, though the counts stay exact. The pacer
  answers lateness in proportion, so it stays slow only while something is late. We first wrote that test to demand under a quarter, and it failed.
  This has since been fixed: loss now cuts the pacer's rate limit.
- **Under loss, a host in reach is now and then unheard.** The result below counts how often.

## Result

    tallyproof-lab simulate --seeds 10000

At commit `c712339` all 10,000 seeds kept every promise, under 80,825 faults and with 100,133 answers checked. Just before, at `d24a42c`, seeds 729 and 4184 had failed:
a burst hid one host of a spoiled asking, which made an honest fleet `suspect`. Such hosts now get the repeats too.

Earlier, at `f0ce80e`, 9,998 kept every promise. They held 80,802 faults and 100,111 answers, of which 19,990 were suspect. 33,490 had to be verified and were,
33,479 of them within 15%. 972 forgers had to be proven, and 463 dark stores listed. A host in reach went unheard 1,483 times in 6,309,689.

Seeds 7099 and 7127 each missed a host on links that lose nothing, because the second trip ended too soon. In one the querier was new and its guess at the
round trip too short, and in the other an outage had just ended. That trip now outlasts the batch's quickest reply, and waits its full time while hosts are
coming back. After that change we ran only those two and the first 500, which pass. `cargo test` plays the first 130.

## Seed rules that were replaced

| First release | Now | Why |
|---|---|---|
| `verified` if every agent is up and truthful, and every store has an honest, live path | The same, and also while hosts are switched off, or silent within the tolerances and not earlier matches | Stricter. Notices and receipts allow it |
| Each witness's verdict fits its host's facts | The same for withheld hosts, and the receipts' totals are bounded too. Every match is counted or listed | Stricter |
| None | On links that lose nothing, every host in reach is heard. A host that is down, or a dark store, is listed by the first question | New |
| Each question is answered | Or refused, which must not happen once faults stop changing | A question can now wait for its turn |
| Every querier lists the dark stores within 60 s | The leader does, within 40 s | Only the leader watches, and the others ask it |
| A forger with an honest path above it is proven within two questions | If its lie set out on an honest route, or it serves a store that testified and has only honest relays above it | **Narrower.** The querier picks the routes, and a relay that gets no order tells no lie |

The checker was wrong twice on the way. It left hosts that had lied out of the most that could match, and it took a framer's report for the lie of the
relay that it named (seed 2783). The seeds, their faults and the time limits stayed as they were.

## Beyond 10,000 seeds

The first 10,000 passed at `67868d0`, and nine of the next 21,000 failed. None gave a wrong count: a host in reach was listed as unheard, or an answer was `suspect` where `verified` is promised.
The seeds and the promises stayed as they were, and these nine pass at `b98a0f4`. Any change to timing plays a seed out differently, so a pass is weak evidence, and only the first rule has a test of its own.

| Seeds | What happened | The rule now |
|---|---|---|
| 13683, 15647, 22669, 22781, 29530 | A host that the last sweep had not heard came back, and its one ask failed. We did not trace the last of these. | If few are unheard, every later trip asks them again. |
| 11002, 30861 | With 2 ms of delay and up to 40 ms of jitter, a round trip was too short a wait for the last receipts. | A missing host is given at least 160 ms. |
| 16254 | Under bursts, the querier stopped while each repeat was still bringing hosts. | It goes on until a timeout brings too few. |
| 10057 | A question with no match has exactly 88 witnesses, and only fewer were repeated. | Up to 88 are. |

Of 12,000 more at `b98a0f4`, from 31,000 on, two failed. In 42055 the querier waited for silent hosts that it had stopped asking, which is fixed. In 40594 every store has one path, with a round trip of a third of a second and links
that lose in bursts, and time runs out with 42 of 3,981 hosts still missing. We have no cure for that one.

## Fleet tests that were replaced

The tests in `evidence.rs`, and any that are not listed here, keep their bounds.

| First release | Now |
|---|---|
| `three_lossy_layers_count_...` allowed 7 of 60 to be short, and `a_tree_counts_100_exactly_95_times_in_100` 2 of 40 | None may be short |
| `duplicated_reordered_and_replayed_...` | The same, with the querier restarted for each question so that both fleets draw the same sample |
| `restarted_relays_..._within_half_a_minute_without` their disks, and `half_the_stores_going_dark_...` cleared in 20 s | The same. Both failed with an idle sweep every 25 s, and were loosened for a while. Idle sweeps now come every 14 s |
| `no_moment_after_a_store_check_is_safe_...` | `idle_sweeps_come_at_random_...`. **Looser:** none comes within 9 s of the last sweep. But every question now checks every store |
| `sweeps_slow_down_...` | The same bounds, as shares of a sweep that now has three copies and not six, on a querier that has warmed up |
| `a_store_that_is_hidden_from_questions_...` was listed within 20 questions | By each one |
| `a_store_that_is_hidden_from_every_first_sending_is_listed` | `..._every_first_trip_is_still_counted` |
| `limit_two_relays_that_ask_only_the_scouts_...` lost up to 60 in 1,000 | `two_of_a_stores_three_relays_hide_nothing_...` |
| `a_parent_that_brings_a_query_first_...` | `a_parent_that_brings_an_order_first_...`, on a whole fleet |
| `hosts_that_claim_to_match_a_store_check_...` | `hosts_that_claim_to_match_an_idle_sweep_...` |
| `limit_an_agent_answers_an_old_query_again_only_after_a_restart` | Only if it has lost its disk |
| `an_asking_that_relays_cut_short_...` also wanted a count above 0 from that asking | It does not, since witnesses now come a trip later. The next asking is held to the same |
| `limit_two_recalled_hosts_that_answer_late_...` left room for 4 to 10 | `two_matches_that_answer_late_...` leave room for 32 or more |
| `limit_relays_that_make_sweeps_late_...` cost 300 to 500 ms | At most 500 ms |
| `limit_relays_that_sit_out_the_first_sending_...` tripled four waits | None is doubled |
| `notes_between_queriers_...`, `a_replayed_note_...` | Dropped, with the gossip |

## In the first release

The seeds found four faults, two of them under bursty loss, and the checker was wrong twice. That release's copy of this file has them.
