# After a restore, a monitor fires by an earlier question

**State:** open

**Found by** a model trying the fixes of restores.

**How it showed.** In two ways, each twice.

1. A monitor fired at the backup, recovered, and got an unrelated question. After the restore it fired for the old match, which was off. If its webhook had changed too, that was called, which 0.3.0 did not do.
2. With the keepers paused for 15 s, a monitor was checked by the backup's question or threshold. The alarm was delivered once the later definition was back, and then `recovered`.

**Cause,** from reading. `redefining::carry_over` goes by the backup's `firing_since`, although the keepsake shows no open alarm. And events are saved while definitions may be stale, since the gate only delays their calls.

**Fix.** Not made. When a keepsake replaces a definition, it could drop an alarm that the keepsake lacks, with its undelivered events.

**Test.** None yet.
