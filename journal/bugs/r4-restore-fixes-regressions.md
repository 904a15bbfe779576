# Two of the fixes of restores had costs that nobody meant

**State:** fixed

**Found by** a model trying those fixes.

**How it showed.** With over 4,096 first matches of hunts since the backup, a restore stayed unfinished until `restore confirm`. And a restore at the backup's own addresses, after the queriers had moved, moved them away again, so no host was heard.

**Cause.** Names that overflowed a keepsake counted as a loss, though they only add to a warning. A move is repeated wherever the querier now runs.

**Fix.** The overflow is no loss. For the second, each querier notes where it runs, and keepsakes have that. A move stays out if the querier ran elsewhere then, and runs at the backup's address now. Going only by where it runs now was the first idea, but would have dropped a move to the address of a NAT.

**Test.** `a_restore_finishes_though_hunts_had_more_first_matches_than_a_keepsake_holds`, which writes the names itself, and `a_queriers_move_comes_back_unless_it_runs_at_the_backups_address_again`, in `crates/tallyproof/tests/fleet/restored_choices.rs`.

**Cost.** Each querier writes one row after most have restarted. A querier behind a NAT that is back at the backup's address still needs `querier move`.
