# What the fixes since 0.3.0 cost, and how they were checked

## The main job

`57f6bfec` and `2681eca5` in turn, on an idle machine with 32 cores, with 400,000 uneven agents and seeds 120101 to 120103. Cells give the three runs in order, in seconds. Each commit verified 396 of 396 questions, and none was wrong.

    SEED=120101 scripts/load-table 50:15 600:12

| | Before | After |
|---|--:|--:|
| 50 a minute, median | 2.23, 2.28, 2.34 | 2.26, 2.24, 1.97 |
| ...longest of 12 | 3.26, 3.28, 3.94 | 2.61, 3.03, 3.44 |
| 600 a minute, median | 3.04, 2.89, 2.93 | 3.27, 2.86, 3.00 |
| ...p99 | 3.93, 3.49, 3.58 | 3.69, 3.88, 3.59 |
| ...unheard in 10,000 on the worst class of link | 0.3, 0.0, 0.2 | 3.4, 0.0, 0.0 |

No difference of medians is beyond the range of the runs. The fleet took 48 to 51 s to start, against 38 to 50.

## Beside a runaway token or a hung receiver

One run each of `2681eca5`, on that machine. The earlier figures are the finders', on six shared cores, so they are not in turn. The target is 99%, within 600 MB.

| | Another analyst's questions, verified and saved | Before | The largest querier |
|---|--:|--:|--:|
| 200 copies in flight of a question with 4 MiB of groups | 93 of 93 | 3 of 88 | 547 MB |
| The same, each worded differently | **87 of 91** | 30 of 85 | **1,005 MB** |
| A receiver that hangs, and 3,000 firing monitors | 121 of 121 | 29 of 117, with 1,500 | **780 MB** |

The four misses came in the first 20 s, and were not traced. A token's first volley reaches the fleet before its size is known.

## How they were found and tried

Three models tested `57f6bfec` afresh, beside the 72 bugs that were already listed, and found 28 more. One of them recorded clients through 148 faults: no late reply in 2,399, no lost or changed answer in 1,262, and no false verdict in 1,356. In one run, three late records were `complete` without running hosts just after a `store move`, and one SIGTERM refused five questions. Neither was traced.

Each group of fixes was then tried by a model that had not written it. Those found regressions in nearly every group, such as a small archive that ended every scan, slow hosts that never answered a hunt, and one doubted host that left grouped answers `incomplete`. [The list](bugs/README.md#bugs-of-030) has each. Their own mends had no further tester.

## What has not been checked

- The audit has not been run on this code, and its code for spare tunnels has never run against them.
- Many new unit tests were seen only to pass. For those, the evidence that they show their bugs is the finder's script.
- Nothing was run with agents of two releases at 400,000 hosts.
- Hunts with large values were slower to collect in three comparisons on an overloaded machine.

## The tests

The first full run shared the machine with five builds, at a load of 400, and 60 tests failed. Five had causes in the code: four lacked a row for a new table, and one expected a damaged jar to spoil a question about npm. Two more were mended as races or as too heavy. The rest had lost their leaders, and passed on quieter cores. In the second run every test passed, and one lint failed. In the third, two tests failed by chance. One was [a fault in a fix](bugs/r4-notice-lapsed-after-a-step-of-the-clocks.md). In the other the lab asked which querier leads while none did, and it now waits for one. The fourth was stopped at its first failure: `hosts_that_enrol_before_any_relay_has_a_place_…` demanded that no answer is verified before a relay has a place. Such hosts are now rightly heard with no relay, so it had passed only by asking first. It now demands that a verified answer counts both.
