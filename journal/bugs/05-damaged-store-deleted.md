# 5. A damaged store is deleted although it holds the last copy of an answer

**State:** partly fixed

**How it showed.** An answer was saved on three queriers. Two lost their disks, and one bit flipped in an unrelated file of the third. The five carried on, gave 404, and deleted the only copy.

**Cause.** A survey counted damaged disks but not empty ones, and a querier that had caught up assumed that its new store had all that the old one had.

**Fix.** A damaged querier reports how far its old journal can still be read. The queriers wait if it had applied an entry that no disk has, or if it has any such entry and a majority of the disks are damaged or empty. Waiting whenever that many were lost, which we tried first, called an operator although good copies existed. A damaged store is deleted only if the querier caught up from a leader that already led before the store was set aside, and is otherwise kept as `damaged-N`. Deciding by the kind of survey would not do: the others may have recovered a moment earlier by doing without this store. Before anyone waits, a querier whose damaged log is ahead of every disk copies a peer's state and appends the rest from the damaged journal, so the answers and changes come back.

**Test.** `the_last_copies_of_an_answer_and_a_change_come_back_from_a_damaged_store`, `a_damaged_disk_and_two_empty_ones_wait_for_an_operator`, `old_disks_do_not_carry_on_without_an_answer_that_a_damaged_one_had_applied` and `a_damaged_store_is_kept_if_the_others_may_all_have_forgotten_something` in `crates/ledger/tests/cluster/disks.rs`. `a_last_copy_comes_back_although_an_entry_before_it_is_lost` shows what is left.

**Cost.** The queriers wait for an operator if the entries cannot be taken back. A kept store takes room until someone deletes it. A querier's status has one more field, which earlier releases ignore. Queriers have one more request, `State`, which earlier releases refuse.

**Checked.** The first fix kept the copy, but nothing could read it, so taking entries back was added. In 18 runs with a random bit flipped on the last disk, five answers and a revocation came back 17 times. The other run waited, and none gave 404. Also, a store whose last entry was the damaged one claimed to end before it, so the others carried on. `a_damaged_store_is_not_said_to_end_before_a_last_entry_that_cannot_be_read` shows that.

**Still open.** If the last copies of some answers are in a damaged database, they come back only if its log, of up to 64 MB, holds everything since the best other disk, unharmed. Otherwise the queriers wait for an operator and keep the files, but no command reads the answers out of them.
