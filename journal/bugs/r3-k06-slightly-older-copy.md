# A copy that is under a minute older is believed after ten minutes

**State:** fixed, by [the handover](../handover.md), which replaced all that follows

**Found by** a model working on [runs](../runs.md).

**How it showed.** The original matched, and was shut down. After ten minutes the copy said no for it.

**Cause.** The allowance for a drive that loses writes in a power cut was given to every disk.

**Fix.** A run that gave notice of switching off had no power cut. So the doubt about a disk that lacks its answers lasts until an admin dismisses it.

**Test.** `a_doubt_lasts_unless_a_power_cut_may_explain_the_disk` in `crates/querier/src/fleet/clones/older_disks.rs`.

**Cost.** A virtual machine whose disk hangs all through its shutdown needs an admin.

**Still open.** If the original gave no notice, such a copy sends the same bytes as the host's own disk after a power cut, which must not be doubted for good.

**Expected failure.** `a_copy_that_is_under_a_minute_older_than_a_crashed_host_stays_doubted`.
