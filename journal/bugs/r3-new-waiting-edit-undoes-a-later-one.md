# An edit that was waiting in the backup undoes a later one

**State:** fixed by [the gate](../vouching.md). The rest of this entry is from before that.

**Found by** the seeded test of restores, once it compared the rows of every table.

**How it showed.** A backup was taken in the second between a command and the registry's next version. After the restore, a fleet key that a later rotation had replaced was the newest again, and on another seed a token's count of uses was wrong. A host's later move was undone in the same way.

**Cause.** The restored ledger made the waiting edit at once, in a version numbered by the clock. So it passed for later than everything in the keepsakes.

**Fix.** The backup's enrolments, moves, settings and rotations wait while the queriers listen for keepsakes. They are dropped if a keepsake has their outcome, and made otherwise. Removals do not wait.

**Test.** `an_edit_that_waited_in_the_backup_undoes_no_later_one_but_is_made_if_no_keepsake_has_it` in `crates/tallyproof/tests/fleet/waiting_edits.rs`.

**Cost.** Those edits wait for up to 15 s. One that was still waiting when the ledger was lost, as in a backlog, is dropped too, and its command must be repeated.

**Still open.** Rolled-back disks look like a restart until a keeper calls, and may make the edit before that. So may a restore whose keepers are all silent for 15 s. Holding such edits at every restart, until a keeper or an admin vouches, would hang an enrolment whenever the keepers are down.

**Expected failure.** `nor_does_one_on_disks_that_are_rolled_back`, in the same file.
