# Restarted queriers believe an older disk

**State:** fixed

**Found by** a model following up a review of the design.

**How it showed.** A matching host was frozen, another enrolled, and the queriers restarted in turn. A clean, older copy of the first then gave a certain 0.

**Cause.** When each host had last answered was only in memory. It was learned again from saved answers of the present registry version alone, and a missing date was 0, which no disk is behind.

**Fix.** Whichever querier sweeps appends the dates to a log in the ledger, and waits up to 250 ms for that before it gives the answer. Any querier judges a disk from that log. A date is one of never, a time, and unknown. It is unknown for a host that has not been heard since a restore, and a disk is then doubted for ten minutes, or for good if it is over a minute behind what the backup had.
A ledger of an earlier release gets its first dates from its last 1,000 answers.

A row for each host would have meant 400,000 writes whenever the leader lost its link. A row for each sweep holds stretches of hosts with the same date, and 128 rows are folded into one.

**Test.** `a_rolling_restart_forgets_no_doubt` and its neighbours in `crates/tallyproof/tests/fleet/forgetting.rs`.

**Cost.** One more write before each answer, beside the making of its evidence. At 400,000 hosts it has under 20 KB if 1% are absent, and under 200 KB if a random half are. A virtual machine that was off during a restore fails what it does not match for ten minutes after its next start.

**Checked.** Another model found that a leader which had been paused for over a minute saved its old dates, and that those passed for a clock that was set back. A date now goes back only if it lies in the future. It also found that an old leader in a rolling upgrade left a gap. Saved answers that are newer than every date now give theirs.

**Still open.** Answers since the backup are lost in a restore, and their dates with them. A copy from that time is believed after its ten minutes. To the restored ledger it is byte for byte a host that was switched off on its own disk, so a lasting doubt would fail every virtual machine that was off.
Only the dates would tell, and they change with every sweep, while each keeper fetches its whole keepsake at every change.

**Expected failure.** `a_copy_that_is_newer_than_the_backup_stays_doubted_after_a_restore`.

**Since then,** [the handover](../handover.md) has replaced dates on disks. It says what is left of this, and which tests took the place of these.
