# A refill under load never ends

**State:** fixed.

**Found by** a model testing the ledger under stress.

**How it showed.** With 27 MB of lists, 10 Mbit/s and 2,000 questions a minute, an empty querier took one copy after another.

**Cause.** The leader purged the entries that followed the copy before it was in.

**Fix.** The ledger purges its log itself (`trimming.rs`), and keeps up to 512 MiB for a copy's receiver until that has caught up. The sender also allows for the deletion of the receiver's old rows.

**Test.** `a_refill_ends_although_more_is_saved_meanwhile_than_the_log_usually_keeps` in `crates/ledger/tests/cluster/slow_links.rs`.

**Cost.** That much disk on the leader, meanwhile.
