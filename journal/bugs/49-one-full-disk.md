# 49. One disk that stays full keeps four freed ones waiting

**State:** fixed

**How it showed.** All five disks filled, and four were freed. Those four elected nobody until the fifth was freed too.

**Cause.** A querier that was out of service reported an entry that it had failed to write, and the others would elect nobody who lacked it. The same happened if it alone had found room for the entry.

**Fix.** It reports only what it synced. And a querier whose process outlived the fault remembers how far it had synced, so it need not reach anybody else's log before it stands.

**Test.** `four_freed_disks_do_not_wait_for_an_entry_that_only_the_full_one_had_room_for` in `crates/ledger/tests/cluster/disks.rs`, and `an_entry_that_was_never_written_is_not_said_to_be_on_the_disk` in `crates/ledger/src/store/tests.rs`.

**Cost.** None. Queriers that are restarted remember nothing, and must still reach the best disk, as after any outage.

**Checked.** The reproduction passes, with disks that really fill. By reading, the remembered position is never below an entry that the querier acknowledged and its leader still has.
