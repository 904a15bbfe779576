# A new leader forgets matches that the ledger remembers

**State:** fixed

**Found by** a model testing counts, and another that checked recorded histories.

**How it showed.** Half of a monitor's 40 matches went silent as the leader died. The same question was then `verified`, with no `silent_hosts`.

**Cause.** A new leader read the saved memory only at its first save, up to 10 s into its term. Of two entries for one question the newer won, so what it had asked by then replaced the ledger's. The old leader's last 10 s of checks were not saved at all.

**Fix.** Followers read the rows that have changed every 10 s, and a new leader reads the rest as it catches up. An answer whose sweep began before that is held against the memory from after it. A saved entry adds its hosts to a newer one. The leader saves with each answer, and waits up to 250 ms for that.

**Test.** `a_new_leader_forgets_no_doubt` in `crates/tallyproof/tests/fleet/forgetting.rs`, and `asking_before_the_saved_matches_are_read_loses_none_of_them` in `crates/protocol/tests/fleet/remembering.rs`.

**Cost.** One more write before each answer that has matches.

**Still open.** A restore loses the matches that were first heard since its backup. Those hosts stay inside the interval, but their silence no longer makes an answer `suspect`.

**Why it was not built.** Once every ledger is lost, only the relays' keepsakes outlast the backup. The memory changes with every answer and can take tens of megabytes, while a keepsake is one small piece, in which even 16,384 changed hosts are the limit. Its keepers are also the relays that this memory is meant to catch. Taking every host that is silent after a restore for an earlier match would make honest answers `suspect` for a day.

**Expected failure.** `a_restore_forgets_no_match_that_was_first_heard_since_its_backup`.
