# After a restore, heartbeats said `ok` during an alarm

- **Found by:** a model testing the operator's tools.
- **How it showed:** a monitor fired after the backup. Straight after the restore its webhook got `"state": "ok"`, until keepsakes brought the alarm back.
- **Cause:** heartbeats did not ask the gate.
- **Fix:** [one sender](../one-sender.md) asks it for every call. A backup's `ok` is also held until the monitor has been checked, for fleets with no keepsakes.
- **Test:** `no_heartbeat_gives_a_state_that_may_be_a_backups`.
- **Cost:** heartbeats stop while the ledger is locked, which their receiver reports as an outage.
