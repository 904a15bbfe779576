# The audit of a draft timing core, late records and lists

Someone in the project who wrote none of the audited code repeated [the audit](../audit/README.md), and added rows for late records, progress, `patience_ms`, `waited_for` and lists. They also read the tests that were restated for the new core.
In neither full run was anything confirmed lost, no host said no wrongly, and no interval missed. Each broke four rows.
**All three runs had a new timing core that has not shipped. The same code with the old core, which has, was not audited.** So it is not known which of these faults it shares.

## The runs

Five queriers, 24 relays and about 240 agents were each a process of the release programs, and every path lost 20.0% of datagrams. Builds and tests kept the 32 cores at a load of about 65, at a lower priority. Each seed was drawn at random, and run once.
The builds were drafts of the commit that rewrites the timing core, so they are named by the commit under them.

| Seed | The draft was on | Scenes | Questions | Broken rows | D1: due answers missed |
|---|---|--:|--:|---|--:|
| 448508783 | `5d2c29bc` | 77 | 5,397 | D1, D19, D25, D60, and A23 by the checker's fault | 13 of 2,106 |
| 809454202 | `d7cd2c22` | 77 | 5,822 | A5, B7, B2, A23 | 0 of 2,300 |
| 778794193 | `f4acad69` | 7 | 695 | D1, D23, D25 | 3 of 344 |

A run of two scenes before these, with seed 348389167, served to try the new rows.

## What broke them

| Rows | Seed | What happened | Since then |
|---|---|---|---|
| D1, D25 | 448508783 | One token asked 30 questions at once, and the leader was killed. Its successor led within 0.06 s, and refused 13 with 429 while they had 4.7 s left. It verified the rest within 0.62 s. | Not traced. The next run kept it. |
| D19 | 448508783 | A frozen host woke beside its exact copy while the queriers had no majority. The two greeted each other at once, so the host failed questions and never said no. But the clone was reported only 12 s later, and until then answers were `verified`, with no warning. | Open. An agent that meets a twin could check in at once, and retry. The check stays as it is. |
| D60 | 448508783 | A monitor rightly fired on two matches and two late ones. Its event had `count` 2, and the `answer_id` of the check that the late ones belong to, which was 12 s older and had a count of 0. | [Fixed](many-monitors.md#late-verdicts): late matches now bring a new check, whose answer the event names. |
| A5 | 809454202 | Relays hid two matches, and then every querier restarted in turn. The path with no relay brought only one. For the remaining 5.5 s of the scene, 19 answers were `verified` without the other. It was inside their intervals, and those that were read had `was_down`. | Open, and not traced. |
| B7 | 809454202 | Relays hid 51 hosts, and ten narrow questions were `verified` with no warning, six of them about a hidden store. Each count was true, since the path with no relay brought that store. The other 44 hosts were `not_asked`, so no rule counted their silence. | Open. The check stays as it is. |
| B2 | 809454202 | A host restarted while there was no leader, and so had no leave. It failed questions as the majority came back. Eleven answers broke the row. | The manual allows that until its notice is saved, but gives no time. The check stays as it is. |
| D1, D23, D25 | 778794193 | Forty of 244 agents crashed. Four questions that came 0.5 s later waited 3.9 s and got 429, with no fault among the queriers, while later ones were answered before them. | Not traced. |
| A23 | 809454202 | Two of 240 streams had their first event only after 0.4 s, and their questions were dated 0.3 s after the request. Another showed 98 matches for 97, in a question that was asked anew 2.3 s later. | Not traced. The recorder may have been slow, and the bound takes its truth from the last attempt alone. Two more were a paused querier's, and no longer count. |

These broke no row:

- **`waited_for` can mislead.** With 20 of 243 hosts paused, questions about the whole fleet took 1.46 s for 11 s on end, where 0.1 s is usual, and nearly all said `replies`. A25 checks little more than the name.
- **A list was slow to arrive.** Of 246 hosts in 20 stores, about 20 had a list of 10,500 texts after 3 s. Few more had it until 6 s, and 130 and 164 still lacked its two versions after 7.5 s. The leader was cut off for part of that. Not traced.
- **B7 was near its limit in the first run too,** at 114 of 119. The five that were not `suspect` were narrow questions whose whole scope was heard.

## Changes to the checker

Nobody else has checked these. The self-test caught all 66 lies that seed 448508783 had a place for.

- **Looser:** B2 lets a host fail a question while its older disk is not dismissed, as the manual now says. It used to be unheard, which B2 allowed too. A18 still forbids its no.
- **Wrong at first:** A23 demanded progress of a querier that was paused. And D7 took a key with another `patience_ms` for a repeat, which the manual has refused.
- **More load:** a question every two seconds asks for progress or with a patience, every late record is read, and there are two new scenes.

## Are the restated tests as strict?

This is from reading [the changes](replaced-tests.md#tests-of-timing-restated-as-outcomes). No fault was planted to try them.

`362aa96b` is as strict. It skips only the arithmetic of signatures that the same thread made, and still counts those checks.
`4d4b05bd` was as strict, apart from dropping demands that an answer be slow or an attack succeed, and apart from these. `d7cd2c22` then mended most.

| Weaker in `4d4b05bd` | After `d7cd2c22` |
|---|---|
| `on_most_seeds` forgave a `verified` count that was wrong | Mended: each seed's count must allow for the truth |
| The bound of 45 sweeps in `greedy_analysts` was gone | Mended |
| Nothing tested that a new leader copies the pace | Mended |
| The case of twenty slow stores was gone | Mended |
| One request to a silent fleet was enough, in place of 20 parts | Mended |
| A fifth that falls silent was timed only by receipts, which do not show a lower budget | Mended |
| Two expected failures were deleted, though their faults remain | They are left to the known issues |
| A rate replaced a seed that had to pass | **Still weaker,** in eight tests |

A scene that passes half of the time passed its one seed with a chance of 50%. It passes "3 of 8" with 86%, and "2 of 6" with 89%. At a true rate of 30% those are still 45% and 58%. "4 of 5" and "4 of 6" are stricter than one seed for rates under about two thirds, and looser for high ones.
Three of those scenes pass only half of their seeds or fewer, so they record open faults more than they guard against new ones: spoiled aggregates, the queue behind a deep overload, and the trial after `suspect` answers. `stores_with_two_dead_relays_…` is weaker too: it allowed no store to order a dead relay first, and now allows three.

| Other tests | Verdict |
|---|---|
| The six unit tests of a lost leader, now in `forwarding/tests.rs` | As strict, with one refusal now 429 in place of 503 |
| `an_older_copy_never_says_no_…`, `a_host_that_enrolled_while_every_keeper_was_down_…`, and two expected failures of `direct_attacks` that are now plain | As strict or stricter, for the behaviour that the manual now gives |
| `hosts_that_are_down_are_soon_not_asked_…` | Looser on purpose: one request in a sweep, where there was none. Asking none let relays hide a host that was back |
| Two set-ups in `revocation.rs`, which now wait for a monitor's check and for a save to reach the third querier | As strict: the assertions and limits are the same |
| `a_webhook_hears_when_answers_turn_suspect_…` | As strict, but for repeats under an ID that was already seen, which the manual allows |
