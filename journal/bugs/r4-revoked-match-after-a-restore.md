# After a restore, a revoked match did not hold its alarm open

**State:** partly fixed

**Found by** the model that made a revoked match count.

**How it showed.** A host matches after the backup, and is revoked. The restore brings back the alarm and the revocation, and the monitor recovers.

**Cause.** Which hosts matched is lost, so every host is awaited, but for those that have left the registry.

**Fix.** An alarm that has been through a restore also awaits each host whose entry has ended since, unless it was heard afterwards or has a successor. `monitor excuse` lets it go.

**What is left.** A host that also enrolled after the backup comes back only as a barred key, with no name to await or excuse.

**Test.** `a_host_that_matched_and_was_revoked_since_the_backup_holds_its_alarm_until_it_is_excused`. `a_host_that_enrolled_matched_and_was_revoked_since_the_backup_holds_its_alarm` is expected to fail.

**Cost.** Hosts that were revoked since the backup must be excused from such an alarm even if they never matched.
