# After a restore, a monitor fired by an earlier question

**State:** fixed

**Found by** a model trying the fixes of restores.

**How it showed.** In two ways, each twice.

1. A monitor fired at the backup, recovered, and got an unrelated question. After the restore it fired for the old match, which was off. If its webhook had changed too, that was called, which 0.3.0 did not do.
2. With the keepers paused for 15 s, a monitor was checked by the backup's question or threshold. The alarm was delivered once the later definition was back, and then `recovered`.

**Cause.** `redefining::carry_over` went by the backup's `firing_since`, although the keepsake showed no open alarm. And events were saved while definitions could be stale, since the gate only delayed their calls.

**Fix.** If a keepsake has another question or webhook and lacks the backup's alarm, that alarm is over, and `recovered` is sent again. Its matches are kept only if the question is related and they are too few to fire. And after a restore no monitor is checked until tokens work, which is when definitions are back. Deleting the stale events afterwards would have left them in the stream.

**Test.** `an_alarm_that_had_ended_is_not_raised_under_a_later_question` and `no_monitor_is_checked_by_the_backups_question_while_keepsakes_are_awaited`.

**Cost.** A host that matches only while the restore waits for keepsakes is missed, as in the outage before it. No webhook was called in that time anyway.
