# Any analyst can take a list that a restore lost

**State:** fixed

**Found by** a model testing restores.

**How it showed.** An admin's monitor came back without its list. An analyst published one under that name, which finished the restore and silenced the monitor.

**Cause.** A list's readers were checked only if the name had a row.

**Fix.** They are checked for every name.

**Test.** `no_analyst_takes_a_lost_list_that_an_admins_monitor_reads` in `crates/tallyproof/tests/fleet/restored_choices.rs`.

**Cost.** Only an admin can publish such a list again.
