# A restored alarm swallows the next firing

**State:** partly fixed

**Found by** a model testing restores.

**How it showed.** The backup was from during an alarm, which then recovered. The host matched again while the queriers were down. The webhook's last word stayed `recovered`.

**Cause.** The backup's state said that the webhook knew of the alarm.

**Fix.** A state from before the last restore owes its calls again: `firing` once enough hosts are heard to match, and `suspect` and `stopped` while they hold. A first fix fired with no match, which another tester found.

**Test.** `an_alarm_that_a_restore_opens_again_fires_again_only_if_a_host_matches` in `crates/tallyproof/tests/fleet/restored_choices.rs`.

**Left,** each seen once: an alarm that began after the backup never gets its `recovered`. A monitor that was deleted and made again since the backup can fire on the old one's silent match.
