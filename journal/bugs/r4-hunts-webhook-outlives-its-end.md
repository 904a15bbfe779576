# A hunt called its webhook after its admin was revoked, or it was stopped

- **Found by:** three models, testing the operator's tools, the clients, and hosts with no relay.
- **How it showed:** after `token revoke ann --made end`, her hunt went on sending hosts' names. So did a stopped hunt after a restore, even while the ledger was locked.
- **Cause:** `--made` read only monitors, and the hunt's task had its own copy of the definition and did not ask the gate. Keepsakes lack hunts, so a restore undid a stop.
- **Fix:** [one sender](../one-sender.md) asks the gate and reads the webhook afresh. `--made` covers hunts. A stop or a removal writes a small row that keepsakes have (`hunting/src/calls_end.rs`). Holding calls only while the restore names the hunt was not enough: a removal is not named, nor is a hunt that closes again by itself.
- **Test:** `a_hunt_that_was_stopped_or_lost_its_webhook_with_its_admin_calls_nobody_even_after_a_restore`.
- **Cost:** about 100 bytes of keepsake for each such hunt, until it expires. A stop made under 0.3.0 has no row.
