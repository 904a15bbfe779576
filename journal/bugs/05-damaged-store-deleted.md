# 5. A damaged store is deleted although it holds the last copy of an answer

**State:** fixed

**How it showed.** An answer was saved on three queriers. Two lost their disks, and one bit flipped in an unrelated file of the third. The five carried on, gave 404, and deleted the only copy.

**Cause.** A survey counted damaged disks but not empty ones, and a querier that had caught up assumed that its new store had all that the old one had.

**Fix.** A damaged querier reports how far its old journal can still be read. The queriers wait if it had applied an entry that no disk has, or if it has any such entry and a majority of the disks are damaged or empty. Waiting whenever that many were lost, which we tried first, called an operator although good copies existed. A damaged store is deleted only if the querier caught up from a leader that already led before the store was set aside, and is otherwise kept as `damaged-N`. Deciding by the kind of survey would not do: the others may have recovered a moment earlier by doing without this store.

**Test.** `a_damaged_disk_and_two_empty_ones_wait_for_an_operator`, `old_disks_do_not_carry_on_without_an_answer_that_a_damaged_one_had_applied` and `a_damaged_store_is_kept_if_the_others_may_all_have_forgotten_something` in `crates/ledger/tests/cluster/disks.rs`.

**Cost.** The queriers wait for an operator where they used to lose an answer. A kept store takes room until someone deletes it. A querier's status has one more field, which earlier releases ignore.
