# What the fixes since 0.3.0 cost, and how they were checked

## How they were found and tried

Three models tested `57f6bfec` afresh, beside the 72 bugs that were already listed, and found 28 more. One of them recorded clients through 148 faults: no late reply in 2,399, no lost or changed answer in 1,262, and no false verdict in 1,356. In one run, three late records were `complete` without running hosts just after a `store move`, and one SIGTERM refused five questions. Neither was traced.

Each group of fixes was then tried by a model that had not written it. Those found regressions in nearly every group, such as a small archive that ended every scan, slow hosts that never answered a hunt, and one doubted host that left grouped answers `incomplete`. [The list](bugs/README.md#bugs-of-030) has each. Their own mends had no further tester.

## What has not been checked

- The audit has not been run on this code, and its code for spare tunnels has never run against them.
- Many new unit tests were seen only to pass. For those, the evidence that they show their bugs is the finder's script.
- Nothing was run with agents of two releases at 400,000 hosts.
- Hunts with large values were slower to collect in three comparisons on an overloaded machine.

## The tests

The first full run shared the machine with five builds, at a load of 400, and 60 tests failed. Five had causes in the code: four lacked a row for a new table, and one expected a damaged jar to spoil a question about npm. Two more were mended as races or as too heavy. The rest had lost their leaders, and passed on quieter cores. In the second run every test passed, and one lint failed.
