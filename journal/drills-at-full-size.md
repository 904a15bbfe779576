# Drills at full size

Does the main job survive the loss of a querier, a site or relays, with 400,000 hosts? **No answer was wrong, and the drills saved none twice. But every kind of fault cost more questions than its target allows.**

A model ran these at `31853ac3`, in a release build, on one virtual machine with 32 AMD EPYC cores and 128 GiB. Nothing else ran on it. Its cores waited for the host's for 6 to 24 s in all during each run of 3 to 8 minutes.
There were 400,000 uneven agents, 3,000 relays, 20% loss and churn, and five queriers in three sites that are 30 ms apart there and back. The seeds were fresh, and every run is shown.

Later commits changed [when the sweeper hands over](takeover.md) and [how hosts give notice](farewells.md). They were not measured at this size.

| Target | Result | |
|---|---|---|
| No answer is wrong | None, in any run that was judged | **Met** |
| 99.5% are verified and saved within 5 s, with the sweeper killed | 197 of 209 (94.3%) | **Missed** |
| ...frozen | 167 of 186 (89.8%) | **Missed** |
| ...with a site killed | 168 of 184 (91.3%) | **Missed** |
| ...with a site that loses a fifth of its packets | 11 of 197 (5.6%) | **Missed** |
| ...through a rolling restart | 549 of 576 (95.3%) | **Missed** |
| ...with a tenth of the relays killed | 201 of 203 (99.0%) | **Missed**, on one seed |
| ...with a tenth of them hostile | 414 of 453 (91.4%), on two seeds | **Missed** |
| ...while 30% of the hosts switch off, or on | | Not run |
| With every top relay dead, answers are verified again within 10 s | 12 of 179 were verified up to then. Answers missed or lacked a store until 12.3, 24.0 and at least 35.0 s. | **Missed** |
| With a fifth hidden, 95% are `suspect` | 446 of 450 (99.1%), on two seeds. The rest were refused. | **Met** |
| The same in the simulator's `fifth/` scenes, and its other scenes are no worse | | Not run |
| A group of one host is found and counted exactly | On every seed, in answers with up to 169,474 matches | **Met** |
| A stack is exact within 30 s, while 99% of other questions are verified | | Not run |

## Queriers, sites and dead relays

    F="--agents 400000 --profile uneven --sites 3 --querier-delay-ms 15 --seed SEED"
    tallyproof-lab drill $F --rate 300 --faults 1 kill-sweeper freeze-sweeper kill-site lossy-site \
        rolling-restart tenth-of-relays top-relays

Each cell is how many missed, of the questions that were open at the fault or came in the next 10 s. The drill picks the sweeper's site or the ledger leader's, at random.

| Fault | Seed 896422 | 873633 | 214824 | Median wait, with a miss as 5 s |
|---|--:|--:|--:|--:|
| None | 0 of 65 | 0 of 61 | 0 of 65 | 3.02 to 3.23 s |
| `rolling-restart` | 5 of 194 | 14 of 186 | 8 of 196 | 3.12 to 3.35 s |
| `kill-sweeper` | 4 of 65 | 5 of 70 | 3 of 74 | 3.11 to 3.31 s |
| `freeze-sweeper` | 10 of 58 | 8 of 63 | 1 of 65 | 3.37 to 3.44 s |
| `kill-site` | 0 of 63 | 2 of 58 | 14 of 63 | 2.91 to 3.34 s |
| `lossy-site` | 60 of 66 | 62 of 64 | 64 of 67 | 5 s |
| `tenth-of-relays` | 2 of 75 | 0 of 66 | 0 of 62 | 3.13 to 3.44 s |
| `top-relays` | 57 of 62 | 56 of 58 | 54 of 59 | 5 s |

No reply took over 5 s, and no live relay was named. The causes of the misses were not traced, but the drill shows this much:

- **A sweeper or a site that is killed, or a sweeper that freezes, costs only questions that were already open.** None that was asked afterwards missed. Of the reasons that were printed, most were "the sweeper was lost during this question", for questions that were 1.4 to 4.1 s old. With no fault a question takes 3 s here, which leaves a successor little time.
- **A lossy site had not recovered** when the asking ended, after 10 s.
- In a rolling restart, the misses were that refusal, "too few queriers confirmed an answer under this Idempotency-Key", and `incomplete` answers.
- With a tenth of the relays dead, answers missed or lacked a running store until 12.2, 18.9 and 10.8 s. The drill does not tell those two apart after the first 10 s, so the same figures for the top relays only bound when answers were verified again. It stops asking at 35 s.

## Hostile relays, and groups

These ran in this order on one new fleet for each seed. With `--attach`, each draws its victims and times from a fresh seed of its own.

    tallyproof-lab up --dir D $F --churn 1 &
    B="tallyproof-lab bench --attach --dir D --idle-s 0 --json FILE"
    H="--distinct --rate 300 --duration-s 60 --faults-at 0.25"
    $B --rate 50 --questions 10 --group-by 10000
    tallyproof answer groups ID --config D/fleet/client.toml
    $B $H --corrupt-relays 0.1 --modes drop,forge,flood
    tallyproof-lab fault --dir D heal; sleep 5
    $B $H --behind-hostile 0.21

On seed 214824, the time for measuring ran out while the hostile run was being judged. So that run has no figures, and no fifth was hidden.

| | Seed 896422 | 873633 | 214824 |
|---|---|---|---|
| **A tenth hostile:** asked before the fault was in force | 68 verified, 1 refused | 76 verified, 2 refused | |
| ...and after | 225 verified, 4 `suspect`, 1 `incomplete`, 1 refused | 189 verified, 33 refused in the first 10 s | |
| ...median and slowest reply | 3.96 and 4.41 s | 3.56 and 4.42 s | |
| ...forgers proven | 100 of 100 | 100 of 100 | |
| **A fifth hidden:** asked before | 64 verified, 8 `suspect` | 72 verified, 6 `suspect` | |
| ...and after | 226 `suspect`, 2 refused | 220 `suspect`, 2 refused | |
| ...median and slowest reply | 3.71 and 4.22 s | 3.78 and 4.23 s | |
| **Groups:** answers | 8 verified, 2 refused | 10 verified | 10 verified |
| ...median and slowest reply | 4.00 and 4.31 s | 3.10 and 4.04 s | 3.36 and 3.76 s |
| ...groups that were right host by host | 16,382 | 9,596 | 3,142 |
| ...of those, without their text | 65 | 0 | 1 |
| ...the answer with the most groups | 7,291, of 169,474 matches | 5,128, of 94,640 | 2,039, of 20,797 |

Every refusal here said `overloaded`. That includes two of the ten grouped questions on one seed, with no fault and only 50 questions a minute.
The `suspect` answers from before a fifth was hidden were all asked in the last 1.1 s before it, so they were still open.

On each seed, `answer groups` began with groups of one host, and named that host. No question matched the whole fleet, so the text of 10,000 values in one answer was not shown.

## One more run of three scenes

These ran once each at `9b710ac6`, which has both later changes, on a machine whose host withheld cores. So they settle little.

| Scene | Cores withheld | Result |
|---|--:|---|
| `drill`, with no fault and with a lossy site | About 7 | 61 of 72 and 71 of 71 missed, and none was wrong. The lack of cores probably explains the first, but no run has shown that the new rule for poor answers does not. |
| `hunt stack` | About 7 | The fleet took 125 s to start, and the run was ended before the stack had a result. |
| `scripts/a-day instant`, at 50 questions a minute | About 2 | As 120,125 hosts switched off at once, 40 of 40 were verified. It was ended before they had switched on. |

For the lossy site, the three reasons that were printed all came from a querier that could not reach the others in time: it could not confirm a save or a token, or was too busy.
