# A restored alarm swallows the next firing

**State:** fixed

**Found by** a model testing restores.

**How it showed.** The backup was from during an alarm, which then recovered. The host matched again while the queriers were down. The webhook's last word stayed `recovered`.

**Cause.** The backup's state said that the webhook knew of the alarm.

**Fix.** A state from before the last restore owes its calls again: `firing` once enough hosts are heard to match, and `suspect` and `stopped` while they hold. A first fix fired with no match, which another tester found.

**Test.** `an_alarm_that_a_restore_opens_again_fires_again_only_if_a_host_matches` in `crates/tallyproof/tests/fleet/restored_choices.rs`.

**Second fix.** An alarm that began after the backup never got its `recovered`. Keepsakes now have a row for each open alarm, which opens it again. Which hosts matched is lost, so it ends once all that could match have said no. And a monitor that was deleted and made again since the backup could fire on the old one's silent match: it now loses the old one's state. The tests are `an_alarm_that_began_since_the_backup_recovers_once_its_host_says_no` and the one after it.

**Cost.** A new table, and a new keepsake whenever an alarm opens or ends. A webhook may hear `firing` twice. An alarm that is opened again also awaits hosts that were gone before it began, until someone runs `monitor excuse`.

[A backup's excuses](r3-new-old-excuse-ends-an-alarm.md) could still end such an alarm.
