# A power cut could leave a confirmed change only in the logs

**State:** fixed

**Found by** a model reading [how a change is confirmed](../confirming-a-change.md).

**How it showed.** By reading only. If a querier was resumed from a snapshot, and the last disks with a change lost power before their next write, a new leader overwrote it.

**Cause.** A change was confirmed once a majority had applied it, but applying was not synced.

**Fix.** A querier counts for that majority only once a sync has covered it. It asks the log's writer for one, so it shares a sync with the entries that are waiting, and needs none if another has come between. The leader counts like any other.

**Test.** `no_power_cut_leaves_a_confirmed_change_only_in_the_logs_of_a_majority` in `crates/ledger/tests/cluster/resumed.rs`. It goes by what each store had applied before its last sync. No power was cut.

**Cost.** One more sync for each change, which also holds up the answers that come during it. These are medians of two runs each, with five queriers on three busy cores, and each sync held up for 20 ms.

| | Before | After |
|---|--:|--:|
| One change at a time | 37, 37 ms | 58, 58 ms |
| Ten at a time | 119, 117 ms | 159, 175 ms |
| An answer, with no changes | 102, 101 ms | 104, 99 ms |
| An answer, beside those ten | 125, 121 ms | 146, 164 ms |
