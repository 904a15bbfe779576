# Hosts that the lab's judge took for down were running

**State:** fixed

**Found by** the judge, which rejected 4 of 88 answers under loss in bursts, among 400,000 hosts. A model then reproduced it on a small fleet.

**How it showed.** An answer listed `s0012-camera-11`, "which did not match or was not running". The other three reasons were not kept.

**Cause.** The lab, as [was guessed](../incident-load.md#one-more-run). It stopped an absent host once that had linked with all its relays, and under bursts it is ready before all have. A host with some of its links went on answering.
The product can list a host only for a receipt under that host's key, so it was right to.

**Fix.** `932ea0fd` stops them all when the fleet is ready. It had no test.

**Test.** `an_absent_host_that_had_yet_to_link_when_the_fleet_was_ready_is_in_no_answer` in `crates/lab/tests/interface/links.rs`, with 200 hosts and longer, more frequent bursts. With that commit's one order left out, absent hosts were listed in 6 runs of 9, at three settings of the loss. With it, they never were.

**Not shown.** The full size was not run again, so the three answers whose reasons were lost are explained only by likeness. This plays it:

    SEED=92004 scripts/load-table bursts:15

**Cost.** None.
