# A program that keeps handing over to a child is never among the processes

**State:** fixed

**How it showed.** A program that forked and exited in a loop was in none of 20 readings, though one of its processes was running at every moment.

**Cause.** A pid that had gone between the listing and its description was dropped, and its child had not been listed.

**Fix.** New processes are described newest first. If one has ended, or a known one has since the listing, `/proc` is listed again, up to 8 times. The program was then in 10 readings of 10. The fact does not fail after that, since a busy build looks the same, and a program that wants to hide can simply change its name.

**Test.** `a_process_that_hands_over_to_a_child_during_a_reading_is_not_passed_over` and `a_known_process_that_hands_over_to_a_child_during_a_reading_is_not_passed_over` in `crates/facts/src/platform/linux/processes.rs`.

**Cost.** Up to 7 more listings in a reading, on a host with many short-lived processes.

**Checked.** Somebody else found that only new processes counted. One that an earlier reading had seen, and that handed over between the listing and its turn, was missing from that reading. That is mended, and the second test fails without the mend. A third person took 534 readings beside six shells that started processes without pause. None failed or lost one of 306 lasting processes, and the slowest took 95 ms.
