# Queriers on empty disks overwrite the keepsakes

**State:** fixed.

**Found by.** A model testing the operator's tools.

**How it showed.** Every disk was lost, and the queriers started before anyone restored. They served as a blank fleet, and gave the relays blank keepsakes. The restore then finished with a revoked token alive and a later host ruled out.

**Cause.** Only `ledger restore` set the mark, and a keepsake was replaced by any with a later version.

**Fix.** A keepsake has a *stamp*: the random ID of the leader's term and the revision that it ends with, under the queriers' key. A relay shows it in every call, even to a ledger that does not know the relay. A ledger whose history lacks that moment asks for the keepsake, marks itself, and replaces it only once its changes are back. A sound certificate of an unknown node sets the mark too. A ledger that was blank stays unfinished, since its answers are lost. A stamp alone sets no mark, or a relay could hold one up for ever by withholding the keepsake.

**Test.** `queriers_that_start_on_empty_disks_wait_for_a_restore_and_leave_the_keepsakes_alone` in `crates/tallyproof/tests/fleet/rollbacks.rs`.

**Cost.** Keepsakes have new fields, and those of earlier releases still open. A relay of an earlier release drops the stamp, so it sends its whole keepsake to each querier that starts. Starting again on empty disks with no backup takes `restore confirm`.

**Checked.** Another model found that until the first node calls, empty disks look like a fleet's first start, and gave a `verified` 0 of 0 hosts. Nothing tells the two apart, so an answer over a registry that has never had a host, or a restore, is now `incomplete`, and warns why. Its test is `empty_queriers_that_no_node_has_called_yet_rule_out_no_host`.
