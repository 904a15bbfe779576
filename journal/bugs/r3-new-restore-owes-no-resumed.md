# After a restore, a webhook's last word stays `suspect`

**State:** fixed later, by [sending health again after every restore](../monitor-proof.md)

**Found by** a model testing the operator's tools.

**How it showed.** A monitor was healthy at the backup, and later sent `monitor.suspect` for a dark store. The store was back by the restore, and no `monitor.resumed` ever came. The monitor itself was shown as healthy, and would still fire.

**Cause.** The restored state was never unhealthy, and no keepsake says what was sent since.

**Fix.** None was built. Sending `resumed` after every restore would send it to webhooks that never heard of trouble. A row for each unhealthy monitor, like the one for an open alarm, would be exact. But it makes a new keepsake at each change of health, just when the fleet is in trouble, and that cost has not been measured at full size.

**Test.** `trouble_that_began_since_the_backup_is_said_to_be_over_after_a_restore` in `crates/monitors/src/histories.rs` is expected to fail.
