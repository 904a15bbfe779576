# A restore passes for whole when every keeper was cut off

**State:** partly fixed.

**Found by.** It was a known issue.

**How it showed.** The restore finished without the enrolments and revocations of that time.

**Cause.** A keepsake cannot show that it is the last.

**Fix.** A certificate that is later than every keepsake proves that they were stale. It makes the restore unfinished, even one that had finished, and `restore status` says that the latest changes are lost.

**Test.** `a_certificate_that_is_later_than_every_keepsake_makes_a_finished_restore_unfinished` in `crates/tallyproof/tests/fleet/rollbacks.rs`.

**Cost.** An admin must then confirm.

**Still open.** A change that reached no running node leaves the world outside the ledger exactly as if it had not been made, so no restore can find it. The only cure is to refuse revocations while the keepers are out of reach, which would let relays block them. `a_revocation_that_no_node_outside_the_ledger_heard_of_outlasts_a_restore` is expected to fail. For the same reason no number bounds the hosts that nothing records, before an admin confirms or after: see `an_unfinished_restore_allows_for_hosts_that_nothing_records` and the test after it. An interval with no upper end would need a new version of the evidence.
