# A nightly backup leaves running hosts switched off

**State:** fixed.

**Found by.** A model testing the operator's tools.

**How it showed.** Hosts that were off at the backup, and ran at the restore, were left out of `verified` counts until their next check-in.

**Cause.** The backup named an earlier run, so their receipts had wrong tags. Only a repeated order asks for a run's name, and none went to absent hosts.

**Fix.** Absent hosts in an aggregate with a wrong tag are asked again by name, and waited for, in the same sweep.

**Test.** `hosts_that_were_off_at_the_backup_and_have_started_since_are_counted_without_a_check_in` in `crates/tallyproof/tests/fleet/regaining.rs`.

**Cost.** A relay that forges the receipt of an absent host can make its store take three round trips and the allowance for a slow host longer, once in a sweep.
