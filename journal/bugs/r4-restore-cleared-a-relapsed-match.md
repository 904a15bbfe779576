# After a restore, one passing no cleared a match

- **Found by:** a model testing the fixes of hunts.
- **How it showed:** a backup had a match's first no, and the host then relapsed. After the restore, a no of 8 s cleared it in a hunt with `--until-no --settle 25s`, which closed while the host matched.
- **Cause:** a saved first no of any age counted towards the settling time, and the restore had lost the relapse.
- **Fix:** a querier counts no first no from before it started. Every restore and rollback of disks starts all queriers again, so this needs no record of either, which would come too late for the first answers.
- **Test:** `a_no_from_before_the_querier_started_has_not_lasted`.
- **Cost:** a querier that has just started and takes such a host's answer begins its wait again, once.
