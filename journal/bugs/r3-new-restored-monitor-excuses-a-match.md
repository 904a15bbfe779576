# A monitor that fires during a restore excuses a match

**State:** fixed

**Found by** a model testing the operator's tools.

**How it showed.** A host was away at the backup. It came back, matched with another, and was unplugged. One keeper was down at the restore, which therefore listened for 15 s. Once the other host was cured, the webhook got `monitor.recovered`.

**Cause.** The restored monitor fired afresh in that time, and excused the hosts that the backup had as away. Its row for the open alarm then outranked the keepsake's.

**Fix.** No check writes that row until the keepsakes' changes are back. The keepsake's row then [ends the excuses](r3-new-old-excuse-ends-an-alarm.md).

**Test.** `an_alarm_that_fires_before_the_keepsakes_are_back_is_still_the_one_that_was_open` in `crates/tallyproof/tests/fleet/restored_choices.rs`.

**Cost.** An alarm that begins during a restore is in no keepsake until its first check after it. The webhook may hear `firing` once more.
