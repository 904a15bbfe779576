# After one slow write, a querier never flushes again

**State:** fixed.

**Found by** a model testing the ledger under stress.

**How it showed.** After a table's sync hung for 20 s under load, memory and the journal grew with all that was saved.

**Cause.** Each write to a full memtable queues a request for `fjall`'s worker. At 1,000 the worker blocks on its own queue.

**Fix.** Every write goes through `Store::commit`, which seals a full memtable itself, and waits while three are unflushed. So no memtable is written to twice while it is full. That is also where a view is kept from seeing half of a batch, as it could if a flush ended meanwhile.

**Test.** `writers_wait_for_a_slow_flush_in_place_of_filling_memory_and_its_queue` in `crates/ledger/src/store/writes.rs`.

**Cost.** A querier whose flushes are 24 MB behind, as in a long compaction under load, is not ready until they catch up.
