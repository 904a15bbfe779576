# A restore drops a change that only a minority of the keepers had

**State:** partly fixed

**Found by** a model testing the operator's tools.

**How it showed.** Three relays of five had full disks, or were frozen. `token revoke` gave no warning. The other two were down during a restore, which finished, and the revoked admin's token worked.

**Cause.** One holder made a change count as kept, and any majority finished a restore. The two sets need not meet. Reading the code showed two more ways to the same loss:

- The majority was one of the backup's keepers. If the fleet had grown from one relay to three, the first alone finished the restore.
- A relay that failed to write a keepsake still offered its old one as current.

**Fix.** `restore/quorum.rs` has one rule for both: most of the keepers, with the oldest breaking a tie. A change that no such quorum holds warns. Reserves do not count, since no restore waits for them. A restore needs a quorum of the keepers that its newest keepsake names, as well as most of the backup's. And a relay whose write fails no longer says when its keepsake was current, like one that has restarted.

On the real programs, the revocation now warns in both cases. With full disks, the restore stays unfinished and the token is refused. With frozen relays, it finishes without the revocation, as the warning said, and takes that in once a holder runs.

**Not chosen.** At first half of the keepers kept a change, and a restore needed more than half. Then a fleet that had grown from one relay to two could not finish a restore before the second had ever run, which an existing test forbids. A restore could wait for every keeper. Then one dead relay would lock each restore until an admin confirmed it.

**Test.** In `crates/tallyproof/tests/fleet/restored_access.rs`: `a_revocation_warns_if_the_keepers_that_lack_it_could_finish_a_restore`, `a_restore_waits_for_most_of_the_keepers_though_its_backup_has_fewer` and `a_keeper_that_could_not_store_a_revocation_finishes_no_restore_without_it`.

**Cost.** Every change warns while most of the 16 oldest relays are down, until they are removed. So does one whose keepers are divided among the queriers, with none hearing half. If relays have joined a fleet of under 16 since the backup, the ledger may stay locked until the restore has taken those back.

**Still open.** Keepers can be added or removed while most of the earlier ones are out of touch. If only those earlier ones then return in a restore, without having restarted, nothing shows that there were others. `a_revocation_is_safe_though_the_earlier_keepers_never_heard_of_the_later_ones` is expected to fail.

Joint consensus would close that: a change would need half of the earlier keepers too, until half of those had heard of the later ones. It was worked out on paper and not built. It needs a row in the ledger, since a querier forgets what keepers hold when it restarts. And it cannot cover removals, or replacing dead relays would make every change warn for good.
