# 5. A damaged store is deleted although it holds the last copy of an answer

**State:** partly fixed

**How it showed.** An answer was saved on three queriers. Two lost their disks, and one bit flipped in an unrelated file of the third. The five carried on, gave 404, and deleted the only copy.

**Cause.** A survey counted damaged disks but not empty ones, and a querier that had caught up assumed that its new store had all that the old one had.

**Fix.** A damaged querier reports how far its old journal goes, and the others wait if that may be a last copy. A damaged store is deleted only if a leader from before has refilled the querier. Keeping it was not enough, since nothing could read it, and nor was taking back its log, which is short. So now:

1. If its log follows a peer's state, the querier copies that state and appends the log.
2. Otherwise it reads every batch of the journal, block of a table and large value whose own checksum holds, and fills in from a peer. The state's head now has a checksum of all rows. Rows are used only if they match it, so no revocation can go missing unseen. It tries the newest head, and the last before each gap in the journal, from which the log can take over.
3. If an answer is destroyed and the rows are whole, all else comes back, and the queriers wait until an operator accepts the loss. An empty record keeps the answer's serial.
4. If a change is destroyed, they wait too. Once an operator accepts that, the ledger goes on from the last state that is whole. The later changes are proposed again, in order, and then every whole answer. A change is made whole if what it expected still holds and nobody has written its rows since. Otherwise only its removals are made, so removal wins. One whose log entry is gone is put together from its rows. Each leaves a row that keeps it from being made twice, and the operator gets a list of the rest.

Until then no querier is ready. The holder says so in its status, the others pass that on, and a survey ends only once every running querier has heard it. The API and the monitors also wait until removed hosts and relays are out of the registry that queries use.

The querier says which writes are removals: revoked tokens, secrets that a rotation cut short, ended sessions, bars, sensitive marks, and removed hosts and relays. Hosts go by key, and are barred. No token, session or unmarking comes back if a gap follows it in the log, since that may have taken it back. Versions of the registry come back for as long as each follows the last, and after that only their removals and settings. Putting a blank in the log in place of the destroyed entry was rejected, because two disks could then differ under one log position.

**Test.** `a_last_copy_comes_back_although_an_entry_before_it_is_lost`, `an_answer_that_is_lost_for_good_takes_no_other_answer_and_no_change_with_it`, `a_lost_change_needs_an_operator_and_the_answers_after_it_come_back` and the five around them in `crates/ledger/tests/cluster/disks.rs`, with `a_lost_change_takes_no_later_change_with_it` and `after_a_lost_change_removals_win_…`. Also there are `a_lost_change_takes_no_later_row_whose_log_entry_is_lost_too`, `no_querier_is_ready_before_a_later_revocation_is_back` and `a_replay_that_is_cut_short_…`. Those in `crates/tallyproof/tests/fleet/kept_stores.rs` use real processes, and there `versions_of_the_registry_outlast_the_destruction_of_an_earlier_one` is expected to fail. No test has a removal wait for its host to be enrolled again. `a_store_comes_back_exactly_or_not_at_all_whatever_the_damage` in `crates/ledger/src/store/tests.rs` flips a bit in each kind of file of a store whose log is too short. 36 of 40 came back exactly, and the other losses were noticed.

**Cost.** The queriers wait for an operator if a last copy is destroyed. A kept store takes room, and is read through once, or several times if changes are repeated. Those get new revisions, and no querier serves meanwhile, or while their holder is down. A revocation holds even if the admin who made it was in the destroyed change, which may leave no admin. An answer that was reported as not saved may turn up from it. A change reads each row that it replaces. The head and a querier's status have more fields, which earlier releases ignore, and there is one more request. A store that only the earlier release wrote has no checksum of its rows, so it needs its log or an operator. `scraps.rs` depends on the formats of `fjall` 3.1.

**Checked.** Several attacks on kept stores worked, and are mended. One whose last entry was damaged claimed to end before it (`a_damaged_store_is_not_said_to_end_before_…`). One brought back what retention had deleted (`a_kept_store_brings_back_nothing_…`), one was not read again after it changed (`a_kept_store_is_read_again_…`), and new answers passed for expired (`new_answers_come_back_from_a_kept_store_…`). A store of 30,000 answers, with up to 3,000 spoilt places in each file, gave no wrong evidence, and took at most 150 s to search.

The repeating of changes was attacked twice, and broke both times. A renamed host outlived its revocation (`after_a_lost_version_keys_are_revoked_…`), and a second replay made a removal again (`a_replay_that_is_cut_short_…`). A store that was half copied in lost its later changes, so its note now has a digest of them (`changes_are_not_repeated_from_a_store_that_is_still_being_copied_in`). One that turned up late could put a version on top of another with the destroyed one's number (`a_store_that_turns_up_late_…`, which uses a stand-in for the registry). That test also shows that replacing a holder which is gone lets the others go on. Two holders of the same store made each change once. Two whose damage differs can make one twice, since one knows it by its receipt and the other only by its rows, and `so_do_two_whose_damage_differs` is expected to fail. To know it by its place in the log would skip a revocation where two histories share that place, so that was not tried. `nothing_is_compacted_while_changes_are_coming_back_from_a_damaged_store` fails without its mend. `a_fact_stays_closed_…` and `no_answer_expires_before_a_longer_retention_is_back` fail without their mends. A token whose maker was destroyed was left to the operator, although its receipt shows that the maker worked then, and now comes back (`a_token_outlasts_the_destruction_of_the_token_that_made_it`). Somebody else read the last three mends, and found no fault. A note of an earlier build has no digest and is taken as it is (`changes_are_repeated_from_a_store_whose_note_has_no_digest`). A store that is damaged further after its note was written keeps all waiting until the operator acts, and only its holder's log says how.

**Why no fix is possible.** A destroyed change may have been anything, so two stores that differ only in it look alike. A version of the registry names hosts by number, and is only what differs from the version before, so it cannot be rebuilt without that one. A token before a gap may have been revoked in it. More could be guessed from names, but enrolled hosts come back by their certificates anyway.

**Still open.** If damage destroys the last copy of a change and an operator accepts that, some later changes must be made again by hand, and a file lists them. Those are enrolments, moves and fleet key rotations after a destroyed version of the registry, monitors and the like that relied on a destroyed change, and tokens that one may have revoked or that lost their log entry. The destroyed change itself may have been a revocation. If two queriers hold the later changes and their damage differs, a removal or an audit entry can be made twice.
