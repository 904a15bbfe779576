# One big list on a slow link stops all saving

**State:** fixed.

**Found by** a model testing the ledger under stress.

**How it showed.** At 15 Mbit/s between queriers, a list of 6.7 MB was sent again for ever. Nothing was saved after it, and `/readyz` gave 200.

**Cause.** A message had a fixed time, at 4 MB/s, and then began again.

**Fix.** Long messages move in parts of 32 KiB, and each part puts the timeout off. An append that times out while heartbeats get through has twice as long next time, which covers slow disks and proxies. The leader sends large changes one at a time, and drops the bytes of one that can no longer be made, so retries do not fill the link. `/readyz` fails while an entry has waited 5 s for its third disk.

**Test.** `a_large_change_crosses_a_slow_link_and_what_follows_it_is_saved` and the two after it in `crates/ledger/tests/cluster/slow_links.rs`.

**Cost.** Answers wait behind a large list for as long as it takes to cross. A client waits 4 s longer for each megabyte before it tries the next querier.
