# Changes made while too few keepsakes are back reach none

**State:** fixed

**Found by** a model reading the restore.

**How it showed.** One keeper of three had called, and the first admin revoked a token. A second restore, with all three, finished without that revocation. A restore also forgot the hardware of hosts that had enrolled since the backup, so they could not be reimaged.

**Cause.** No keepsake was handed out until most had come back, and none held hardware.

**Fix.** Once one keepsake has been taken in, a keeper that holds nothing new is given the ledger's. That says that it may be stale, so a restore from it waits for an admin too. A keepsake has the hardware of its hosts.

**Test.** `a_revocation_while_too_few_keepsakes_are_back_outlasts_the_next_restore` and its neighbour in `crates/tallyproof/tests/fleet/restored_access.rs`.

**Cost.** One more row is read for each host in a keepsake, which grows by a key and a fingerprint for each.
