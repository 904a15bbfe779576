# A confirmed restore lacks a host that nothing records

**State:** open

**Found by** a model testing restores.

**How it showed.** With the keepsakes lost, or over 16,384 hosts changed since the backup, a later host is outside every answer after `restore confirm`, until it calls.

**Cause.** Only the host itself has a record of its enrolment.

**Fix.** None is possible where the keepsakes are lost: the queriers have the same bytes as if that host had never enrolled. [Until an admin confirms](r3-k23-interval-of-an-unfinished-restore.md), answers allow for any number of hosts. Going on after that would mean never verifying one again.
A keepsake with every host would have 12.8 MB of keys alone at 400,000 hosts, for 16 keepers to fetch at each change. Keepsakes in pieces would avoid that, and have not been built. `restore status` names the overflow.

Two designs for the overflow were worked out on paper. Keepers could hold the older changes in sealed pieces that never change. That needs new calls and files at the relays, and a recovery in batches, since one change of the ledger is limited to 48 MiB. Or a keepsake could count the hosts that it leaves out, and answers allow for that many. But a host that never calls would then widen every interval for good, and revocations would stay lost.

The count was later worked through against the recovery's code, and was not built either:

- One number is not enough. The keepsake does not know which backup will be restored, and a difference of totals is hidden by each revocation in the gap. It needs a count for each version.
- Queriers that start on empty disks before the restore would owe the whole fleet, and pass that on in their own keepsakes. So the counts would have to be merged by version, across histories.
- A host that was reimaged or scrapped never calls, so the count never reaches 0. An admin needs a new command to end it. A second `restore confirm` will not do, since clients repeat the first.
- Short fingerprints of the keys would avoid the first two, at 1.6 MB or more in every keepsake of 400,000 hosts.

A backup after every 16,384 changes of hosts avoids the overflow.

**Test.** `a_confirmed_restore_allows_for_hosts_that_nothing_records` in `crates/tallyproof/tests/fleet/rollbacks.rs`, and `a_keepsake_records_every_host_however_many_have_enrolled` in `crates/membership/src/restore/keepsake.rs`. Both are expected to fail.

**Cost.** None.
