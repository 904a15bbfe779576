# An alarm that was not yet delivered is never sent after a restore

**State:** fixed.

**Found by** a model testing the operator's tools.

**How it showed.** The receiver was down when the alarm began, and its host was off after the restore. The alarm came back, and the receiver never got `firing`.

**Cause.** The alarm was opened again as if its webhook knew of it.

**Fix.** An alarm that a restore opens again owes a `firing`, as after a change of webhook. That holds with no webhook too, since the stream's events are lost alike. Recording each delivery in the alarm's row would spare the repeat, but would cover neither the stream nor older keepsakes.

**Test.** `an_alarm_that_began_since_the_backup_recovers_once_its_host_says_no` in `crates/tallyproof/tests/fleet/restored_choices.rs`, which used to demand that there be no `firing`.

**Cost.** A receiver that had the alarm hears once more that it is still firing.

**Left.** If every host has said no by the first check, only `recovered` is sent. An alarm that began and ended since the backup is lost with its events.
