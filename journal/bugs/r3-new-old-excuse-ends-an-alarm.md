# After a restore, an excuse that had ended gave a false `recovered`

**State:** fixed

**Found by** a model testing restores.

**How it showed.** At the backup, a host that was off had been excused from an alarm. It came back, matched, and was unplugged. After the restore the webhook got `monitor.recovered`, though the host had never said no. It did so in a later alarm, and in the same one.

**Cause.** The backup's sets of excused hosts were taken as they were. Nothing showed that an excuse, or its whole alarm, had ended since.

**Fix.** An open alarm's row, which keepsakes have, is written again whenever an excuse ends. If a restore brings back a row that is newer than the monitor's state, none of the backup's excuses counts, and the alarm takes the row's date. Dropping them in every restore was simpler, but an alarm that had in fact recovered would then await every host that is long gone.

**Test.** `an_excuse_that_has_ended_since_the_backup_ends_no_alarm` in `crates/tallyproof/tests/fleet/restored_choices.rs`. The one after it shows that other excuses stay.

**Cost.** A new keepsake at each check at which an excused host is back. Once one has come back, a restore of an earlier backup makes that alarm await all the others too, until someone runs `monitor excuse`. In a large fleet that will be usual.
