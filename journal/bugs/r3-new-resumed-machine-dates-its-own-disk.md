# A machine that is resumed dates its own disk before it is judged

**State:** fixed, by [the handover](../handover.md), which replaced all that follows

**Found by** a model testing the fixes to counts. `9816bd34` has it too.

**How it shows.** A clean virtual machine is paused. A copy of its disk starts, matches, and is switched off. The first is resumed. If it answers a sweep before it checks in, it is never listed, and answers are a certain 0. If it checks in first, it is listed as `older_disk`.

**Cause,** by reading. It still believes that it has leave, so that sweep dates its disk. When its check-in shows that it was displaced, it asks for leave again with that date.

**Fix.** None was built. It could claim the date that its disk had when the run began. But the host's last answer may then be its own, so a host would be listed for good whenever a restore brings back another run's notice. A sound fix has the agent keep its date from before the pause, and the log of dates name the run that gave each answer.

**Expected failure.** `a_run_that_was_displaced_while_it_was_paused_claims_the_date_from_before_its_pause` in `crates/protocol/tests/fleet/runs.rs`. It checks only the date that the agent would claim.
