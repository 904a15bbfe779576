# Checks that were loosened before `9816bd34`

A model that had written none of them compared each with `23f36eb5`. The J numbers are those of [the list of bugs](bugs/README.md#bugs-of-9816bd34).

## Tests of timing (J41, J42)

At `23f36eb5` each had one seed, which had to pass. `on_most_seeds` demands that seed again, as well as its share of the rest. Where some seed fails, a twin demands them all, and is expected to fail at the first bad one. With two dead relays, the plain test still lets three stores wait.

| Scene | Seeds that fail | Its twin |
|---|--:|---|
| Hiding that looks like overload | 0 of 22 | None. Every seed must pass, and the deleted `so_it_is_in_any_term` is back, as a plain test. |
| A very slow host | 0 of 36 | None. Every seed must pass. |
| Questions in quick succession cost 5% too many requests | 2 of 12 | `nor_do_they_multiply_it_on_any_seed` |
| Questions that share a sweep cost too many bytes | some | `each_costs_that_little_on_every_seed` |
| A store with two dead relays waits for one | 1 of 12, if three stores may | `every_such_store_has_found_it`, which allows none |
| Spoiled aggregates slow a store | about half | `stolen_agents_depose_no_primary_whatever_is_lost`, which had been deleted |
| A question behind a deep overload is `suspect` | about half | `they_are_suspect_on_no_seed` |
| A leader on a slow link holds no trial | 7 of 12 | `such_answers_start_one_on_every_seed` |

None of these six faults gives a wrong count, and none was fixed then. [The new timing core](merge-tests-of-the-closing-rule.md) has since changed that. The rates are of `d7c7adbb`, but "about half" was measured [earlier](replaced-tests.md#tests-of-timing-restated-as-outcomes).

## The rest

| | What had been loosened | Now |
|---|---|---|
| J43 | The audit dismissed older disks within seconds. | A scene leaves them through restarts of their agents and of every querier. D1 and D67 still excuse such a host: the no that they demanded may be a copy's. |
| J44 | B11 accepted `verified` if the path with no relay had brought the hidden hosts. | As at `23f36eb5`. |
| J46 | A host that starts in an outage of the queriers fails questions for a while after it. | See [the list](bugs/README.md#bugs-of-9816bd34). |
| J47 | Bug 72 lost the seed that showed it. | `a_store_that_has_just_been_left_one_route_outlasts_a_long_burst_of_losses` shows the same fault, with no seed. |
| J48 | Some tests ran only with the path with no relay blocked, or with `running_programs = false`. | The 32 terms, which are an expected failure, and the outages page run both ways. The console's first 22 tests run with the path open, and the last four, which begin with hostile relays, with it blocked. The audit scans running programs. The rig does not, since its agents would scan every other test's. |
| J49 | D60 missed a match that `changed` left out. | A31 checks that. A second `firing` stays allowed only where the true count had fallen, or now once after a restore, which the manual promises. |
| J50 | A23 owes no progress from a paused querier, D7 passes over another patience, and D1 excuses a scope that is switched off. | They stand. A stopped process sends nothing, A24 demands the refusal, and `verified` with nobody heard would be a false no. |
| J51 | No agent in the audit saw another's processes. | One sees them all. |
| J52 | `bench` and `attack` took an answer's word for who is dormant. | No host may be. A host that is down still gets one request in a sweep, since asking none let relays hide one that was back. |

A8 is stricter than it ever was: a host must be inside the interval from the moment that its enrolment is confirmed, and not 10 s later.

Another model read these changes, and found them stricter, apart from that `firing` and the console's 22 tests, which no longer run with the path blocked. It also found A19 right to let a late record name a dormant host.
