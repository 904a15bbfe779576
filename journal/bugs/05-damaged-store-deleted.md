# 5. A damaged store is deleted although it holds the last copy of an answer

**State:** partly fixed

**How it showed.** An answer was saved on three queriers. Two lost their disks, and one bit flipped in an unrelated file of the third. The five carried on, gave 404, and deleted the only copy.

**Cause.** A survey counted damaged disks but not empty ones, and a querier that had caught up assumed that its new store had all that the old one had.

**Fix.** A damaged querier reports how far its old journal goes, and the others wait if that may be a last copy. A damaged store is deleted only if a leader from before has refilled the querier. Keeping it was not enough, since nothing could read it, and nor was taking back its log, which is short. So now:

1. If its log follows a peer's state, the querier copies that state and appends the log.
2. Otherwise it reads every batch of the journal, block of a table and large value whose own checksum holds, and fills in from a peer. The state's head now has a checksum of all rows. Rows are used only if they match it, so no revocation can go missing unseen. It tries the newest head, and the last before each gap in the journal, from which the log can take over.
3. If an answer is destroyed and the rows are whole, all else comes back, and the queriers wait until an operator accepts the loss. An empty record keeps the answer's serial.
4. If a change is destroyed, they wait too. Once an operator accepts that, the ledger goes on from the last state that is whole. The later changes in the kept log are proposed again, in order, and then every whole answer. A change is made whole if what it expected still holds and nobody has written its rows since. Otherwise only its removals are made, so removal wins. Removals are also taken from whole rows, where the log is damaged or too short.

The querier says which writes are removals: revoked tokens, secrets that a rotation cut short, ended sessions, bars, sensitive marks, and removed hosts and relays. Those two go by name if their number is from a lost version. No token or session comes back if a gap follows it in the log, since that may have been its revocation. Registry versions never come back, since each builds on the last. Putting a blank in the log in place of the destroyed entry was rejected for that reason, and because two disks could then differ under one log position.

**Test.** `a_last_copy_comes_back_although_an_entry_before_it_is_lost`, `an_answer_that_is_lost_for_good_takes_no_other_answer_and_no_change_with_it`, `a_lost_change_needs_an_operator_and_the_answers_after_it_come_back` and the five around them in `crates/ledger/tests/cluster/disks.rs`, with `a_lost_change_takes_no_later_change_with_it` and `after_a_lost_change_removals_win_…`. There `a_lost_change_takes_no_later_row_whose_log_entry_is_lost_too` is expected to fail. `revocations_that_follow_a_destroyed_change_stay_in_force` in `crates/tallyproof/tests/fleet/kept_stores.rs` uses real processes. No test has a removal wait for its host to be enrolled again. `a_store_comes_back_exactly_or_not_at_all_whatever_the_damage` in `crates/ledger/src/store/tests.rs` flips a bit in each kind of file of a store whose log is too short. 36 of 40 came back exactly, and the other losses were noticed.

**Cost.** The queriers wait for an operator if a last copy is destroyed. A kept store takes room, and is read through once, or a few times if changes are repeated. Those get new revisions. A revocation holds even if the admin who made it was in the destroyed change, which may leave no admin. An answer that was reported as not saved may turn up from it. A change reads each row that it replaces. The head and a querier's status have more fields, which earlier releases ignore, and there is one more request. A store that only the earlier release wrote has no checksum of its rows, so it needs its log or an operator. `scraps.rs` depends on the formats of `fjall` 3.1.

**Checked.** Three attacks worked, and are mended. A store whose last entry was the damaged one claimed to end before it (`a_damaged_store_is_not_said_to_end_before_…`). A kept store brought back answers that retention had deleted (`a_kept_store_brings_back_nothing_…`). And one that was still being copied in, or was moved into a `kept-1` that existed, was called saved without being read (`a_kept_store_is_read_again_…`). A store of 30,000 answers, with up to 3,000 spoilt places in each file, gave no panic and no wrong evidence. The worst took 150 s to search, since the rows are tried at each gap, and ten times that damage was not waited for. Two of those mends were then broken, and are mended. New answers passed for expired if the ledger had expired others under their serials (`new_answers_come_back_from_a_kept_store_…`), so their dates count too, unless the ledger holds no answer at all. And a store that changed and kept its size was not read again (`a_kept_store_is_read_again_once_it_has_changed_…`). The mend of reused keys was read, and nothing was found. The repeating of changes has had no independent check.

**Still open.** If damage destroys the last copy of a change and an operator accepts that, later revocations come back only once the kept store has been read, shortly after the queriers are ready. Later enrolments, renamings, settings and fleet key rotations must be repeated, and so must revoking a host under a name that was lost, and any change other than a removal whose log entry is gone.
