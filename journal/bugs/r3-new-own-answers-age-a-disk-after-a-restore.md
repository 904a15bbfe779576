# After a restore, a running host's own answers make its disk look older

**State:** fixed.

**Found by** a model testing restores.

**How it showed.** Agents were restarted after a backup, and ran all through its restore. Within 4 s up to 6 of 6 were listed as "a disk that is 41s behind", and failed all that they did not match. A gap of over a minute needed an admin to dismiss each.

**Cause.** Such an agent still has leave, so it says no, and its no counts. It also gives its lost notice again, with the date that its disk had at the first attempt. Meanwhile the queriers dated the host by its no's in saved answers, which name no run. The repeated notice was then held against that date.

**Fix.** A process that still has leave is not held against its host's date, if the ledger was restored and has given no run of that host leave since. The lost ledger judged its disk, and any doubt from then comes back with the keepsakes. A process that has just started is judged as before. So is one that comes after another run's notice, and each is still held against the answers that other runs gave without leave.

Having the agent renew its claim would have left a race between a notice and a sweep, and would not have helped agents that are upgraded last.

**Test.** `a_running_host_is_not_made_older_by_its_own_answers_but_a_copy_is` in `crates/tallyproof/tests/fleet/restored_runs.rs`.

**Cost.** None in time or formats. Of two machines that both had leave in the lost history, the first to give notice is held only against the answers that the other has given since the restore. The backup's date of the host is not used for it.
