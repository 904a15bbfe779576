# A nightly backup passes dark hosts off as switched off

**State:** fixed.

**Found by** a model testing the operator's tools.

**How it showed.** Six hosts of 18 were off at the backup, started in the morning, and then lost power, so answers were `suspect`. After the restore, 84 of 84 answers over 200 s were `verified`, with those hosts listed as switched off. The interval held them.

**Cause.** The backup had their notices, and not what had ended those. The fix of [row 24](r3-024-running-hosts-stay-switched-off.md) needs a host to answer. A dark or hidden one repeats nothing.

**Fix.** The row that records a restore or a rollback now has its time, and every earlier notice ends then. The notice is still read, so a later disk is judged as one that follows a clean stop.

Keepsakes could carry the set of hosts that are off. But that changes with every notice, and each keeper fetches its whole keepsake at every change.

**Test.** `a_host_that_was_off_at_the_backup_and_has_since_gone_dark_is_not_taken_to_be_off` in `crates/tallyproof/tests/fleet/restored_runs.rs`. The tests of earlier releases' backups required the old notice to be in force, and now require its host to be unheard.

**Cost.** Hosts that really have stayed off are unheard until they start. So a restore at night leaves answers `suspect`, and alarms open, until morning. That was already so for hosts that had switched off since the backup. A row of `restores` now has a value, which earlier releases ignore.

**Expected failure.** `a_host_that_has_switched_off_since_the_backup_is_still_taken_to_be_off`, in the same file, shows that cost.

**Checked.** Another model found that such a host became away after two check-in periods, if its neighbours ran. A new alarm then excused it, and recovered without its no. Now it stays unheard for as long as its notice would have lasted, holidays aside, unless an admin confirms an outage. The test is `a_host_whose_notice_a_restore_has_ended_does_not_become_away`. One that switched off since the backup can still become away, since nothing records its notice.
