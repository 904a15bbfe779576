# Two of the fixes of restores had costs that nobody meant

**State:** partly fixed

**Found by** a model trying those fixes.

**How it showed.** With over 4,096 first matches of hunts since the backup, a restore stayed unfinished until `restore confirm`. And a restore at the backup's own addresses, after the queriers had moved, moved them away again, so no host was heard.

**Cause.** Names that overflowed a keepsake counted as a loss, though they only add to a warning. A move is repeated wherever the querier now runs.

**Fix.** The overflow is no loss. The second is only documented: the restore's third step now has `querier move` for that case too, which mends it in 4 s.

**Test.** None in the repository. The first takes 205 hunts.
