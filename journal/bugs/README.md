# Bugs

Reviews and fault runs of commit `5bb9bfa` found 81 bugs, numbered here from the worst. Most had one root: where the system did not know, it said "no", "fine" or "current".
Each file says how the bug showed, its cause, the fix, its test and what the fix cost. Those with no number were found on the way. *Checked* means that somebody who did not write the fix has tried to break it.

| | Bug | State | Checked |
|--:|---|---|---|
| 1 | [At 400,000 agents an honest fleet falls into a storm of repeats](01-collapse.md) | partly fixed | yes |
| 2 | [Replacing a querier under its old DNS name splits the ledger](02-replacement-under-the-same-name.md) | fixed | yes |
| 3 | [One wrong clock makes retention delete a new answer, or stops retention](03-one-clock-decides-retention.md) | fixed | yes |
| 4 | [A disk from before a restore is accepted, and can replace the ledger](04-disk-from-before-a-restore.md) | partly fixed | yes |
| 5 | [A damaged store is deleted although it holds the last copy of an answer](05-damaged-store-deleted.md) | partly fixed | yes |
| 6 | [A torn backup is reported as written](06-torn-backup.md) | fixed | yes |
| 7 | [One group value makes a saved answer unreadable](07-unreadable-group-value.md) | fixed | yes |
| 8 | [With three queriers, an answer on two disks reads back as saved](08-two-disks-read-as-saved.md) | fixed | yes |
| 9 | [The interval rules out hosts that were not heard](09-interval-rules-out-unheard-hosts.md) | fixed | yes |
| 10 | [A host that is 400 ms slower than its store is never counted](10-late-host-never-counted.md) | partly fixed | yes |
| 11 | [A rewording, or other questions, turns `suspect` into `verified`](11-rewording-forgets-hidden-matches.md) | partly fixed | yes |
| 12 | [A querier that was cut off or paused saves answers from an old registry](12-answers-from-an-old-registry.md) | fixed | yes |
| 13 | [Replayed hellos or requests take a host out of the count](13-replayed-datagrams.md) | partly fixed | yes |
| 14 | [A stolen agent answers for other hosts and stores](14-agent-answers-for-another-host.md) | fixed | yes |
| 15 | [Hosts that opened while there was no majority pass for switched off](15-opened-without-a-majority.md) | fixed | yes |
| 16 | [After another caller's short timeouts, a new leader gives a `verified` 0](16-new-leader-gives-up-on-slow-stores.md) | fixed | yes |
| 17 | [A new leader forgets a clone](17-new-leader-forgets-a-clone.md) | fixed | yes |
| 18 | [One question that reads `host` freezes the leader](18-costly-scope.md) | fixed | yes |
| 19 | [A reader's requests starve the protocol's thread](19-reader-starves-the-protocol.md) | fixed | yes |
| 20 | [A revoked admin makes a new admin token](20-revoked-admin-makes-a-token.md) | fixed | yes |
| 21 | [`verify --fleet-key NEW` passes a retired key's forgery off as the new key's](21-retired-key-passes.md) | fixed | yes |
| 22 | [Suricata's alerts are lost at a rotation or a restart](22-alerts-lost-at-rotation.md) | fixed | yes |
| 23 | [Files that match a YARA rule are called clean](23-yara-matches-called-clean.md) | fixed | yes |
| 24 | [The packaged unit hides kernel modules and `/dev`](24-unit-hides-files.md) | fixed | yes |
| 25 | [A process name of over 15 bytes never matches](25-long-process-names.md) | fixed | yes |
| 26 | [Any local user hides a file by renaming it all the time](26-renamed-file-hides.md) | partly fixed | yes |
| 27 | [Packages from an unfinished dpkg run are denied, and so is the newer of two versions](27-packages-denied.md) | fixed | yes |
| 28 | [Patterns, times and durations differ from CEL's](28-differences-from-cel.md) | fixed | yes |
| 29 | [A file that was changed through a memory map stays clean](29-mapped-write-stays-clean.md) | fixed | yes |
| 30 | [Dead osquery and Suricata logs pass for fresh, and three smaller facts are wrong](30-dead-logs-and-small-facts.md) | fixed | yes |
| 31 | [After a restore, hosts may answer from an older rule of the same name](31-old-rule-after-restore.md) | fixed | yes |
| 32 | [A querier that is cut off shows old state as current](32-old-state-shown-as-current.md) | fixed | yes |
| 33 | [A monitor recovers while its question fails on most hosts](33-monitor-recovers-while-hosts-fail.md) | fixed | yes |
| 34 | [A monitor stays quiet while its matches go silent in turn](34-matches-go-silent-in-turn.md) | fixed | yes |
| 35 | [The console's form changes a monitor's question](35-form-changes-the-question.md) | fixed | yes |
| 36 | [A firing monitor recovers after the upgrade from 0.1.0](36-monitor-recovers-after-upgrade.md) | fixed | yes |
| 37 | [Monitors read `ok` while nothing is checked](37-monitors-ok-while-unchecked.md) | fixed | yes |
| 38 | [One analyst keeps nearly all monitors from firing, and crowds out other analysts](38-analyst-crowds-out-monitors.md) | fixed | yes |
| 39 | ["No, it does not match", of a host on which the question failed, or that was revoked](39-no-of-a-host-that-did-not-say-so.md) | fixed | yes |
| 40 | [The Ask page shows an earlier question's answer under a later question](40-earlier-answer-under-later-question.md) | fixed | yes |
| 41 | [A clock that was briefly ahead turns restarted hosts into clones](41-clock-ahead-makes-clones.md) | fixed | yes |
| 42 | [`tallyproof ask` takes up to 14 s, or has the wrong exit code](42-ask-outlasts-its-deadline.md) | fixed | yes |
| 43 | [A firing monitor's new webhook is never told](43-new-webhook-never-told.md) | fixed | yes |
| 44 | [A new leader says that every store is heard while some are dark](44-new-leader-hears-every-store.md) | fixed | yes |
| 45 | [Later warnings are dropped, two lists are cut short, and a misspelt store has no warning](45-warnings-and-lists-dropped.md) | fixed | yes |
| 46 | [A blocked log hangs a querier](46-blocked-log.md) | fixed | yes |
| 47 | [Some damage to a file aborts the querier at every start](47-damage-aborts.md) | fixed | yes |
| 48 | [A querier that was once replaced cannot be replaced in an outage](48-replacement-in-an-outage.md) | fixed | yes |
| 49 | [One disk that stays full keeps four freed ones waiting](49-one-full-disk.md) | fixed | yes |
| 50 | [After a restore, a revoked host cannot be revoked again](50-revoking-after-a-restore.md) | fixed | yes |
| 51 | [A relay's enrolment token stops all the queriers answering](51-relay-token-ties-up-threads.md) | fixed | yes |
| 52 | [A reader fills a querier's memory, or makes questions late](52-reader-fills-memory.md) | fixed | yes |
| 53 | [A node puts off its own revocation, and `relay remove` hangs during a rollout](53-node-puts-off-its-removal.md) | fixed | yes |
| 54 | [Replacing a relay's key keeps the old key](54-relay-keeps-its-old-key.md) | fixed | yes |
| 55 | [New stores are given quarantined or dead relays](55-new-stores-get-bad-relays.md) | fixed | yes |
| 56 | [One agent's key fills the audit log](56-agent-fills-the-audit-log.md) | fixed | yes |
| 57 | [One silent sweep forces a rotation that was waiting for `--force`](57-silent-sweep-forces-a-rotation.md) | fixed | yes |
| 58 | [A torn last write counts as damage](58-torn-write.md) | fixed | yes |
| 59 | [One bit in the journal undoes a revocation](59-journal-bit.md) | fixed | yes |
| 60 | [An interrupted refill of a very large ledger never ends](60-endless-refill.md) | fixed | yes |
| 61 | [A power cut after enrolment leaves an agent that never starts](61-empty-config.md) | fixed | yes |
| 62 | [A restore strands hosts and relays](62-restore-strands-nodes.md) | partly fixed | yes |
| 63 | [Relays that move, or are removed, are lost or kept on](63-relays-that-move-or-leave.md) | fixed | yes |
| 64 | [Retention, replacing a querier and some scans leave no audit entry](64-unaudited-changes.md) | fixed | yes |
| 65 | [One relay makes the Python verifier reject all later evidence, and one file hangs it](65-python-verifier.md) | fixed | yes |
| 66 | [`follow --output` repeats lines after a full disk](66-follow-repeats.md) | fixed | yes |
| 67 | [Sign-on accepts an unverified address, and anyone on the machine can read the ledger](67-unverified-address-and-open-files.md) | fixed | yes |
| 68 | [A parent amplifies a flood, and an agent answers an old sweep or forgets an open one](68-invented-orders-and-old-sweeps.md) | fixed | yes |
| 69 | [The lead moves for ever while no host answers](69-lead-moves-while-the-fleet-is-dark.md) | fixed | yes |
| 70 | [Questions about one store are `verified` while over a fifth of the fleet is hidden](70-narrow-questions.md) | fixed | yes |
| 71 | [Two kinds of forger are never named](71-unnamed-forgers.md) | partly fixed | yes |
| 72 | [`verified` answers lack whole stores that have an honest route](72-stores-with-an-honest-route.md) | partly fixed | yes |
| 73 | [A frozen leader spoils a whole burst](73-frozen-leader-spoils-a-burst.md) | fixed | yes |
| 74 | [A leader that reaches less than the others keeps the lead, or blames the hosts before it gives way](74-a-leader-that-hears-less.md) | partly fixed | yes |
| 75 | [Honest relays are named, in three ways](75-honest-relays-named.md) | fixed | yes |
| 76 | [Relays swamp a large store on DSL](76-relays-swamp-a-narrow-store.md) | fixed | yes |
| 77 | [A question waits so long that its sweep cannot finish](77-no-time-left-for-the-sweep.md) | fixed | yes |
| 78 | [Going from eight relays to nine, or back, silences the fleet](78-ninth-relay.md) | fixed | yes |
| 79 | [24 of 7,500 fresh simulator seeds fail](79-failing-seeds.md) | partly fixed | yes |
| 80 | [Half an hour at 600 a minute had spells of `suspect`](80-spells-under-long-load.md) | partly fixed | yes |
| 81 | [Two tests failed once, the fuzzer's harness overflows, `scripts/idle-agent` fails, and SIGHUP ends a querier](81-tests-and-scripts.md) | fixed | yes |
|  | [A monitor that gets no answers looks fine to its new webhook, and on the command line](new-a-blind-monitor-looks-fine.md) | fixed | yes |
|  | [An agent is deaf while another program deletes network interfaces](new-a-busy-kernel-deafens-an-agent.md) | fixed | yes |
|  | [A relay that crashes forgets the addresses of hosts that have just enrolled](new-a-crashed-relay-forgets-new-hosts.md) | fixed | yes |
|  | [A question waits at a deposed leader that never hears of its successor](new-a-deposed-leader-keeps-a-question.md) | fixed | yes |
|  | [A dropped file that is not JSON leaves the default in its place](new-a-file-that-is-not-json-leaves-a-default.md) | fixed | yes |
|  | [A leader that was frozen in a check rests as long again](new-a-frozen-leader-rests-as-long-again.md) | fixed | yes |
|  | [A question is refused although its leader only froze for a moment with the answer in hand](new-a-frozen-leaders-answer-is-thrown-away.md) | partly fixed | yes |
|  | [A host that was cut off when a rotation began is slow to be heard again](new-a-host-is-slow-to-return-after-a-rotation.md) | partly fixed | yes |
|  | [A hung disk stalls a relay, or an agent that gets new keys](new-a-hung-disk-stalls-a-relay.md) | fixed | yes |
|  | [A large store on DSL is swamped in about one run in five](new-a-large-store-on-dsl-is-swamped.md) | fixed | yes |
|  | [A lost journal file mixes old data into the new](new-a-lost-journal-mixes-old-data-into-new.md) | fixed | yes |
|  | [A resumed querier takes questions on a fact that has become sensitive](new-a-mark-made-during-a-pause.md) | fixed | yes |
|  | [A program that keeps handing over to a child is never among the processes](new-a-process-hands-over-to-its-child.md) | fixed | yes |
|  | [A revoked token reads and asks at a querier that has caught up](new-a-revoked-token-reads-what-is-new.md) | fixed | yes |
|  | [A test's save waits behind other writes to the disk](new-a-save-waits-behind-the-build.md) | not a bug | yes |
|  | [A querier that is slow to catch up shows a new answer to a revoked token](new-a-slow-querier-shows-a-new-answer-to-a-revoked-token.md) | fixed | yes |
|  | [A sweep that stalls at first gives up stores that it has hardly asked](new-a-stalled-sweep-gives-up-early.md) | fixed | yes |
|  | [A stolen agent can have an honest primary replaced](new-a-stolen-agent-deposes-the-primary.md) | fixed | yes |
|  | [A new leader takes a host that has just come back for away](new-a-trial-forgets-returns.md) | fixed | yes |
|  | [One querier that is down or cut off silences the Prometheus alerts](new-alerts-that-one-querier-silences.md) | fixed | yes |
|  | [A Windows file's alternate data streams are not read](new-alternate-data-streams-are-not-read.md) | not a bug | no |
|  | [A stall dates an answer after its reply](new-an-answer-dated-after-its-reply.md) | fixed | yes |
|  | [An interval that assumed chance is shown as certain](new-an-old-interval-passes-for-certain.md) | fixed | yes |
|  | [A dropped file that is a broken link leaves the default in its place](new-broken-link-leaves-a-default.md) | fixed | yes |
|  | [Calls to a busy leader are given up while it is replying to them](new-calls-to-a-busy-leader-are-given-up.md) | fixed | yes |
|  | [`check` ignores the queriers' call for an operator](new-check-ignores-a-call-for-an-operator.md) | fixed | no |
|  | [A clone waits at a querier that is cut off, and that querier says no](new-clone-waits-at-a-cut-off-querier.md) | fixed | yes |
|  | [The console drops a question that is asked just after a link is followed](new-console-drops-a-question-after-a-link.md) | fixed | yes |
|  | [Five more seeds left a host or a witness out](new-five-seeds-that-left-a-host-or-a-witness-out.md) | fixed | yes |
|  | [A crash at the first boot leaves the queriers waiting for an operator](new-half-made-store.md) | fixed | yes |
|  | [Matches that all their relays hide look like crashed hosts](new-hidden-hosts-look-crashed.md) | partly fixed | yes |
|  | [Some advisories number a product otherwise than its package does](new-versions-that-only-a-name-explains.md) | fixed | no |
|  | [Relays can hide hosts that the path with no relay does not ask](new-hosts-that-the-direct-path-does-not-ask.md) | partly fixed | no |
|  | [An answer from a kept store cannot be checked without its registry](new-kept-answer-of-a-lost-registry.md) | partly fixed | yes |
|  | [A querier that lags calls a new host a stranger](new-lagging-querier-refuses-a-new-host.md) | fixed | yes |
|  | [Answers from a kept store make a host's search claim too much](new-late-answers-overstate-a-search.md) | fixed | yes |
|  | [A look-up by POST passes for current](new-look-ups-by-post-pass-for-current.md) | fixed | yes |
|  | [A monitor rests before it confirms that hosts are hidden](new-monitor-is-slow-to-say-suspect.md) | partly fixed | yes |
|  | [A package database or a process that is out of reach passes for absent](new-out-of-reach-passes-for-absent.md) | fixed | yes |
|  | [A relay is named for a store whose hosts do not know of it yet](new-relay-named-for-a-store-that-does-not-know-it.md) | partly fixed | yes |
|  | [An agent keeps a retired key on its disk](new-retired-key-on-the-disk.md) | fixed | yes |
|  | [A host denies a package whose rpm record is damaged](new-rpm-skips-a-damaged-record.md) | fixed | yes |
|  | [The guide's steps for replacing keys fail](new-steps-for-replacing-keys.md) | fixed | yes |
|  | [A querier that is told to stop drops the requests that it has yet to read](new-stopping-querier-drops-requests.md) | fixed | yes |
|  | [Stores that are kept from saying that they have opened look closed](new-stores-kept-closed.md) | partly fixed | no |
|  | [A host that has just come back, or its witness, gets a single chance](new-ten-thousand-fresh-seeds.md) | partly fixed | yes |
|  | [The last hosts of a large or far store are given up while they are in reach](new-the-last-hosts-of-large-and-far-stores.md) | partly fixed | yes |
|  | [The lead moves for nothing when one outage closely follows another](new-the-lead-moves-between-two-outages.md) | fixed | no |
|  | [A restore passes for whole when every keeper is stale](new-every-keeper-is-stale.md) | partly fixed | no |

## Bugs of `9816bd34`

Models found all of these. K and J mark bugs that the README or the journal already recorded. A test has the name that it had then, and some have since been [replaced](../replaced-tests.md).

| | Bug | State | Test |
|--:|---|---|---|
| 1 | [Revoking a host revokes its replacement](r3-001-revoking-a-host-revokes-its-replacement.md) | fixed | `a_repeated_or_delayed_revocation_spares_the_host_that_has_taken_the_name` |
| 2 | [An abandoned publish replaces a newer list](r3-002-abandoned-publish-replaces-a-newer-list.md) | fixed | `a_command_that_was_held_up_gives_way_to_a_later_one` |
| 3 | [Queriers on empty disks overwrite the keepsakes](r3-003-empty-queriers-overwrite-keepsakes.md) | fixed | `queriers_that_start_on_empty_disks_wait_for_a_restore_and_leave_the_keepsakes_alone` |
| 4 | [A restore deletes answers by the old retention period](r3-004-restore-deletes-by-old-retention.md) | fixed | `a_longer_retention_is_back_before_any_answer_expires` |
| 5 | [A rollback of every disk is not noticed](r3-005-rollback-is-not-noticed.md) | fixed, but for two limits | `rolled_back_queriers_honour_no_revoked_token_before_a_keeper_has_called`, `a_rollback_that_loses_only_an_answer_is_noticed` |
| 6 | [A crash just after a restore skips the recovery](r3-006-crash-skips-the-recovery.md) | fixed | `every_copy_of_a_restored_ledger_knows_that_it_was_restored` |
| 7 | [A restore revokes a rebuilt host](r3-007-restore-revokes-a-rebuilt-host.md) | fixed | `a_host_that_was_rebuilt_under_a_barred_name_is_a_member_after_the_next_restore` |
| 8 | [A torn keepsake undoes the rotation of a token](r3-008-torn-keepsake.md) | fixed | `a_keepsake_has_all_of_a_change_or_none_of_it` |
| 9 | [One big list on a slow link stops all saving](r3-009-big-list-on-a-slow-link.md) | fixed | `a_large_change_crosses_a_slow_link_and_what_follows_it_is_saved` |
| 10 | [After one slow write, a querier never flushes again](r3-010-one-slow-write-stops-flushing.md) | fixed | `writers_wait_for_a_slow_flush_in_place_of_filling_memory_and_its_queue` |
| 11 | [A write that hangs and then fails keeps a querier out for good](r3-011-slow-failed-write-keeps-a-querier-out.md) | fixed | `writers_that_wait_for_a_slow_flush_learn_that_it_has_failed` |
| 12 | [A finished restore has lost lists, monitors and a rotation](r3-012-restore-forgets-lists-monitors-keys.md) | fixed | `a_later_list_is_named_as_lost_and_monitors_and_a_rotation_are_made_again` |
| 13 | [A restore undoes the move of a store](r3-013-restore-undoes-a-store-move.md) | fixed | `a_store_that_was_moved_twice_stays_there_after_an_older_backup_and_then_a_newer` |
| 14 | [A restore forgets the doubt about an older disk](r3-014-restore-forgets-an-older-disk.md) | fixed | `a_clone_and_a_host_that_was_turned_away_are_still_listed_after_a_restore` |
| 15 | [A restore forgets a spare that took a name](r3-015-restore-forgets-a-spare.md) | fixed | `hosts_that_swapped_names_and_stores_since_the_backup_have_their_new_ones` |
| 16 | [A second restore forgets a host that was turned away](r3-016-restore-forgets-a-turned-away-host.md) | fixed | `a_clone_and_a_host_that_was_turned_away_are_still_listed_after_a_restore` |
| 17 | [A second restore reopens a sensitive fact](r3-017-second-restore-reopens-a-fact.md) | fixed | `after_an_older_backup_and_then_a_newer_a_fact_that_was_closed_last_is_closed` |
| 18 | [A refill under load never ends](r3-018-refill-under-load-never-ends.md) | fixed | `a_refill_ends_although_more_is_saved_meanwhile_than_the_log_usually_keeps` |
| 19 | [A restore rotates the keys and shuts out new relays](r3-019-restore-shuts-out-new-relays.md) | fixed | `a_later_relay_is_back_before_it_calls_and_a_removed_one_causes_no_rotation` |
| 20 | [A change that was made is reported as refused](r3-020-change-that-was-made-is-reported-as-refused.md) | fixed | `a_command_whose_reply_is_lost_still_prints_the_secret_of_the_token_that_it_made` |
| 21 | [An index that cannot be read is never refilled](r3-021-unreadable-index-is-never-refilled.md) | fixed | `a_querier_with_a_file_that_cannot_be_read_refills` |
| 22 | [Old versions of a list fill the log](r3-022-old-versions-of-a-list-fill-the-log.md) | fixed | `old_versions_of_a_large_row_leave_the_disk` |
| 23 | [A host that has just enrolled or moved is outside a certain 0](r3-023-enrolled-or-moved-host-is-ruled-out.md) | fixed | `a_host_is_inside_the_interval_as_soon_as_it_has_enrolled_or_moved` |
| 24 | [A nightly backup leaves running hosts switched off](r3-024-running-hosts-stay-switched-off.md) | fixed | `hosts_that_were_off_at_the_backup_and_have_started_since_are_counted_without_a_check_in` |
| 25 | [Restarted queriers believe an older disk](r3-025-restarted-queriers-believe-an-older-disk.md) | fixed | `a_rolling_restart_forgets_no_doubt` |
| 26 | [A moved host's older disk is not judged](r3-026-moved-host-has-no-older-disk.md) | fixed | `a_move_forgets_no_doubt` |
| 27 | [A late host's answers are not dated](r3-027-late-host-has-no-older-disk.md) | fixed | `a_receipt_dates_its_host_however_late_it_comes_and_nothing_else_does` |
| 28 | [A restarted host says no beside its copy](r3-028-restart-forgets-a-twin.md) | fixed | `a_host_doubts_itself_through_restarts_until_its_copy_has_missed_its_greetings` |
| 29 | [A repeated greeting is dropped as a duplicate](r3-029-repeated-greeting.md) | fixed | `a_copy_whose_first_greeting_got_no_reply_is_found_by_its_second` |
| 30 | [Relays alone hide a host that is half a second slow](r3-030-slow-hidden-host.md) | fixed | `a_hidden_host_that_has_been_slow_is_waited_for_and_testifies` |
| 31 | [A new leader forgets matches that the ledger remembers](r3-031-new-leader-forgets-matches.md) | fixed | `a_new_leader_forgets_no_doubt` |
| 32 | [The same words over a shorter period wipe the memory of matches](r3-032-shorter-period-wipes-matches.md) | fixed | `a_no_cures_only_the_period_and_the_lists_that_it_answered` |
| 33 | [A match that is moved or renamed is forgotten](r3-033-moved-match-is-forgotten.md) | fixed | `matches_are_remembered_under_the_names_that_they_have_now` |
| 34 | [Hosts beyond the first 1,000 that are turned away are ruled out](r3-034-hosts-turned-away-beyond-1000.md) | fixed | `nothing_is_verified_once_more_machines_have_called_than_can_be_listed` |
| 35 | [A readmitted host drops out when another is turned away](r3-035-readmitted-host-drops-out.md) | fixed | `a_host_that_is_being_readmitted_stays_inside_the_interval_while_another_calls` |
| 36 | [A restarted querier asks a hidden host at its old address](r3-036-old-direct-address.md) | fixed | `a_restarted_querier_reaches_a_hidden_host_if_its_own_address_or_the_leaders_is_right` |
| 37 | [A direct path that is down for one store is not reported](r3-037-one-closed-direct-path.md) | fixed | `an_answer_says_that_the_path_was_down_if_a_firewall_has_closed_one_hosts` |
| 38 | [Groups hide that a list is lacking](r3-038-groups-hide-that-a-list-is-lacking.md) | fixed | `a_match_that_lacks_a_list_is_in_no_group_but_may_be_in_any` |
| 39 | [Two SHA-256 values are one group](r3-039-group-value-is-cut.md) | fixed | `hashes_that_differ_in_their_last_digit_are_two_groups_and_are_shown_whole` |
| 40 | [A querier that was cut off signs a late record as complete](r3-040-cut-off-querier-signs-a-complete-record.md) | fixed | `a_querier_that_was_cut_off_or_frozen_meanwhile_calls_no_record_complete` |
| 41 | [A complete late record lacks a host that woke in time](r3-041-complete-record-lacks-a-host-that-woke.md) | fixed | `a_host_that_was_long_frozen_and_wakes_in_time_is_in_a_complete_record` |
| 42 | [A dormant host's late match is dropped from a complete record](r3-042-late-match-of-a-dormant-host.md) | fixed | `a_dormant_hosts_late_verdict_is_kept_like_an_away_ones` |
| 43 | [An unfinished upgrade is verified, and not named](r3-043-unfinished-upgrade-is-unnamed.md) | fixed | `a_verified_answer_says_that_it_lacks_an_agent_of_another_release` |
| 44 | [A host that is just back takes direct requests for replays](r3-044-calls-without-a-stamp.md) | fixed | `a_hidden_host_that_is_just_back_is_counted_at_any_time_of_the_clock` |
| 45 | [A host's own disk is taken for an older one](r3-045-own-disk-is-taken-for-older.md) | fixed | `a_match_without_leave_does_not_age_its_hosts_disk_under_the_next_leader` |
| 46 | [A dismissed older disk is listed again](r3-046-dismissed-older-disk-comes-back.md) | fixed | `a_notice_that_is_sent_again_does_not_undo_a_dismissal` |
| 47 | [A monitor whose list never arrives stays healthy](r3-047-monitor-without-its-list.md) | fixed | `a_list_that_never_arrives_stops_a_monitor_whatever_else_goes_wrong_meanwhile` |
| 48 | [`watch --named` keeps an old wording](r3-048-watch-keeps-an-old-wording.md) | fixed | `a_watch_follows_the_wording_of_a_named_question` |
| 49 | [A monitor recovers on no's to an older list](r3-049-noes-to-an-older-list.md) | fixed | `a_no_to_an_earlier_version_of_a_list_ends_no_alarm` |
| 50 | [A list spells out a sensitive fact](r3-050-list-spells-out-a-fact.md) | fixed | `changing_a_list_takes_the_right_to_change_each_question_that_reads_it` |
| 51 | [An address that only UserInfo marks as unverified signs on](r3-051-unverified-in-userinfo.md) | fixed | `an address that only UserInfo marks as unverified gives no session` |
| 52 | [A session under another spelling outlives its end](r3-052-session-in-another-case.md) | fixed | `a person's sessions end together, however their address is spelt` |
| 53 | [Rewording forgets matches below the threshold](r3-053-rewording-forgets-matches.md) | fixed | `a_silent_match_outlasts_a_rewording_unless_that_rules_it_out` |
| 54 | [A late match is lost with the leader](r3-054-late-match-lost-with-the-leader.md) | fixed | `a_late_match_fires_a_rare_monitor_although_the_leader_that_asked_has_died` |
| 55 | [One reader's searches lock everybody out](r3-055-searches-lock-everybody-out.md) | fixed | `a_search_of_saved_answers_needs_one_of_its_callers_threads` |
| 56 | [A narrowed monitor never recovers](r3-056-narrowed-monitor.md) | fixed | `a_silent_match_outlasts_a_rewording_unless_that_rules_it_out` |
| 57 | [One host without a list delays `monitor.stopped`](r3-057-one-host-without-a-list.md) | fixed | `hosts_that_lack_a_list_do_not_excuse_a_question_that_fails_on_the_others` |
| 58 | [Restarted queriers never say that monitors have stopped](r3-058-restarted-queriers-say-nothing.md) | fixed | `a_webhook_hears_of_an_outage_and_of_its_end_from_queriers_that_have_restarted` |
| 59 | [After a restart, `monitor.resumed` is never sent](r3-059-resumed-is-never-sent.md) | fixed | `a_webhook_hears_of_an_outage_and_of_its_end_from_queriers_that_have_restarted` |
| 60 | [A proxy that cannot be used is passed over](r3-060-unusable-proxy.md) | fixed | `a_querier_does_not_start_with_a_proxy_that_its_calls_would_go_round` |
| 61 | [`verify.py` accepts repeated keys](r3-061-repeated-keys.md) | fixed | `test_the_command_rejects_a_file_that_can_be_read_in_two_ways` |
| 62 | [An excluded directory was scanned](r3-062-excluded-directory-is-scanned.md) | partly fixed | `a_directory_is_excluded_however_its_pattern_is_written` |
| 63 | [A feed's error page replaced its list](r3-063-error-page-replaces-a-list.md) | fixed | `what_a_server_sends_in_place_of_its_feed_is_refused` |
| 64 | [Addresses and domains in JSON vanished without a word](r3-064-json-entries-vanish.md) | fixed | `json_gives_its_entries_under_any_key_or_names_them` |
| 65 | [A range shrank to its two ends](r3-065-range-shrinks-to-its-ends.md) | fixed | `a_range_is_never_its_two_ends` |
| 66 | [An unread entry beside another was not counted](r3-066-unread-entry-is-not-counted.md) | fixed | `an_entry_is_taken_whatever_is_stuck_to_it` |
| 67 | [A dash before an entry spoiled it](r3-067-dash-spoils-an-entry.md) | fixed | `a_bullet_is_no_part_of_an_entry` |
| 68 | [A malware family's name hid the next cell](r3-068-family-name-hides-a-cell.md) | fixed | `a_familys_name_is_no_label` |
| 69 | [`--column` lost rows](r3-069-column-loses-rows.md) | fixed | `a_column_loses_no_row` |
| 70 | [A lookup that NAT sent to another port was denied](r3-070-redirected-lookup.md) | fixed | `a_datagram_is_recorded_as_it_was_addressed_before_nat` |
| 71 | [A restart denied osquery rows whose lines had been rotated away](r3-071-restart-denies-a-quiet-osquery-query.md) | fixed | `a_quiet_querys_rows_outlast_their_lines_and_a_new_agent_does_not_deny_them` |
| 72 | [An alert in a dated log of one of Suricata's threads was denied](r3-072-alert-in-a-dated-thread-log.md) | fixed | `every_dated_file_that_grows_is_read_whichever_was_written_last` |
| 73 | [A connection whose listener had closed was recorded as outbound](r3-073-bind-shell.md) | fixed | `a_connection_is_inbound_though_its_listener_has_closed` |
| 74 | [An indicator stopped an agent whose disk was stalled](r3-074-indicator-stops-a-stalled-agent.md) | fixed | `a_new_list_of_indicators_does_not_wait_for_a_stalled_disk` |
| 75 | [A dead share stopped every hash scan](r3-075-dead-share-stops-scans.md) | fixed | `a_share_that_hangs_is_a_gap_and_hides_no_other_file` |
| 76 | [One hung file system stopped all hashes of programs](r3-076-hung-file-stops-hashes.md) | fixed | `a_file_that_hangs_costs_only_itself_and_a_device_that_hangs_only_two_threads` |
| 77 | [A patched kernel was older than its own package](r3-077-patched-kernel.md) | fixed | `a_kernel_is_as_old_as_the_package_that_it_came_from` |
| 78 | [A file in an overlaid directory was clean](r3-078-overlaid-file-is-clean.md) | fixed | `an_overlay_is_hashed_unless_its_layers_are_reached_elsewhere` |
| 79 | [A file in a container's memory was clean](r3-079-containers-file-is-clean.md) | fixed | `a_file_system_that_only_a_container_has_is_hashed` |
| 80 | [An alert in an oddly named file or a cut line was denied](r3-080-alert-in-a-passed-over-log.md) | fixed | `an_alert_in_an_odd_file_or_a_damaged_line_is_not_denied` |
| 81 | [The part of a process's name that Linux cut was denied](r3-081-cut-part-of-a-name.md) | fixed | `the_part_of_a_name_that_was_cut_is_not_denied` |
| 82 | [A domain that ends like a file's name kept its case](r3-082-domain-like-a-file-name.md) | fixed | `a_domain_that_ends_like_a_file_has_no_case_in_a_fact_of_domains` |
| 83 | [A program that was changed through a memory map kept its old hash](r3-083-changed-program-keeps-its-hash.md) | fixed | `a_program_that_was_changed_through_a_memory_map_gets_its_new_hash` |
| 84 | [`hxxp` inside a name became `http`](r3-084-hxxp-in-a-name.md) | fixed | `hxxp_is_changed_only_in_a_scheme` |
| 85 | [A link or a version became a wide prefix](r3-085-link-becomes-a-prefix.md) | fixed | `a_link_or_a_version_is_no_prefix_and_every_range_is_named` |
| 86 | [A report's link to its own post matched clean hosts](r3-086-link-to-a-source.md) | fixed | `a_reports_sources_are_left_out` |
| 87 | [A new image's program got the old one's hash](r3-087-new-image-gets-the-old-hash.md) | fixed | `a_new_images_program_gets_its_own_hash` |
| 88 | [An attacker's own bucket was left out as a shared site](r3-088-own-bucket-is-left-out.md) | fixed | `a_bucket_with_a_name_of_its_own_is_taken` |
| 89 | [Running programs were denied after sleep](r3-089-running-program-after-sleep.md) | fixed | `what_ran_when_the_machine_fell_asleep_is_in_the_period_after_it_wakes` |
| 90 | [A wiped program got another hash](r3-090-wiped-program-gets-another-hash.md) | fixed | `a_program_that_may_have_changed_before_it_was_read_also_stays_without_a_hash` |
| 91 | [An absolute link hid facts from an agent in a container](r3-091-absolute-link.md) | fixed | `an_absolute_link_anywhere_in_a_path_stays_within_the_root` |
| 92 | [An alert that a power cut zeroed was denied](r3-092-alert-zeroed-by-a-power-cut.md) | fixed | `an_alert_in_an_odd_file_or_a_damaged_line_is_not_denied` |
| 93 | [A capital letter put a file of facts first](r3-093-capital-letter-in-a-facts-file.md) | fixed | `dropped_files_go_in_the_alphabets_order_whatever_their_case` |
| 94 | [A respin of Java was older than its release](r3-094-java-respin.md) | fixed | `a_respin_of_java_is_newer_than_its_release_and_a_downgrade_starts_as_it_really_is` |
| 95 | [A kernel whose package has an epoch lost its release](r3-095-kernel-with-an-epoch.md) | fixed | `the_upstream_release_is_found_where_each_distribution_keeps_it` |
| 96 | [A new image was clean by the old one's stamps](r3-096-new-image-is-clean.md) | fixed | `a_new_image_with_the_old_ones_times_is_read_again` |
| 97 | [An osquery row outlived its epoch](r3-097-osquery-row-outlives-its-epoch.md) | fixed | `a_row_does_not_outlive_its_epoch` |
| 98 | [A path with a count or a placeholder was clean](r3-098-path-with-a-placeholder.md) | fixed | `a_path_that_no_host_could_make_sense_of_is_refused_with_the_reason` |
| 99 | [A pattern or an outer list denied a signature of the source that a host lacks](r3-099-pattern-denies-a-signature.md) | fixed | `no_pattern_or_outer_list_denies_the_other_sources_signature` |
| 100 | [A setuid root process was not root](r3-100-setuid-root.md) | fixed | `a_process_has_the_user_whose_rights_it_runs_with` |
| 101 | [Slips about `sockets` and `local_users` got no warning](r3-101-slips-about-sockets-and-users.md) | fixed | `a_slip_is_refused_or_warned_of_in_every_list_and_behind_filter_and_map` |
| 102 | [A unit was given the wrong user](r3-102-units-user.md) | fixed | `a_units_user_is_the_one_that_systemd_would_use` |
| 103 | [A unit that a user had enabled was not `enabled`](r3-103-unit-that-a-user-enabled.md) | fixed | `a_shared_unit_that_one_user_has_enabled_is_enabled` |
| 104 | [A snap that was disabled or not mounted was denied](r3-104-unmounted-snap.md) | fixed | `a_snap_that_is_disabled_or_not_mounted_is_not_denied` |
| 105 | [A version that could not be read was unequal to all](r3-105-unreadable-version.md) | fixed | `a_version_that_cannot_be_read_is_not_just_unequal` |
| Console 1 | [A monitor with a misspelt fact is shown as OK](r3-console-01-misspelt-monitor-is-ok.md) | fixed | `a_question_that_fails_on_the_few_hosts_that_could_match_is_never_ok` |
| Console 2 | [A watch says "Shrinking" above a chart that climbs](r3-console-02-rise-from-a-low-point.md) | fixed | `every_clear_change_shows_in_either_direction_and_none_is_reported_that_did_not_happen` |
| Console 3 | [Publishing replaces lists unsaid, and only in part](r3-console-03-lists-replaced-unsaid.md) | fixed | `publishing and withdrawing lists say first what they replace, leave and stop` |
| Console 4 | [A list that the new file lacks stays, unsaid](r3-console-04-old-list-stays-unsaid.md) | fixed | `publishing and withdrawing lists say first what they replace, leave and stop` |
| Console 5 | [A stale form overwrites a monitor, or brings it back](r3-console-05-stale-form.md) | fixed | `a stale form neither overwrites a monitor nor brings it back` |
| Console 6 | [Nothing leads to the rest of a host's entries](r3-console-06-entries-cut-short.md) | fixed | `a host's entries that are cut short lead to the rest` |
| Console 7 | [Matches of another question are said to have "matched before"](r3-console-07-matches-of-another-question.md) | partly fixed |  |
| Console 8 | [The CSV of an unsaved answer lacks matches, unsaid](r3-console-08-unsaved-csv.md) | fixed | `the download of an unsaved answer says how many matches it lacks` |
| Console 9 | [Back returns to a tab that is still signed in](r3-console-09-back-after-signing-out.md) | fixed | `a tab that was on another page when its user signed out is signed out` |
| Console 10 | [A watch ignores a new period, and ends unsaid](r3-console-10-watch-ends-unsaid.md) | fixed | `a watch takes a new period, and outlasts a slip and a reload in a cut` |
| Console 11 | [Outages blames a store whose relays are dead](r3-console-11-dead-relays.md) | fixed | end of `outages.test.js` |
| Console 12 | [Progress ends at "0 to come" with hosts unaccounted for](r3-console-12-progress-omits-hosts.md) | fixed | `progress counts the hosts that are not waited for` |
| Console 13 | [Buttons are missing with no reason](r3-console-13-buttons-missing-unsaid.md) | fixed | `a reader is told why buttons are missing` |
| Console 14 | [Withdrawing names no monitor, which then blames the fleet](r3-console-14-withdrawing-names-no-monitor.md) | fixed | `publishing and withdrawing lists say first what they replace, leave and stop` |
| Console 15 | [A host "matches" when it was asked no question](r3-console-15-host-matches-no-question.md) | fixed | `a host that was asked no question is not said to match` |
| Console 16 | [History shows a clean 0 for an answer with a warning](r3-console-16-history-drops-warnings.md) | fixed | `history keeps an answer's warning, and finds it by what its row shows` |
| Console 17 | [A list on its way is worded as "Time ran out"](r3-console-17-list-is-not-lack-of-time.md) | fixed | `a_list_on_its_way_is_not_said_to_be_a_lack_of_time` |
| Console 18 | [History finds nothing by what its own table shows](r3-console-18-history-finds-nothing.md) | fixed | `history keeps an answer's warning, and finds it by what its row shows` |
| Console 19 | [Small things in the console mislead](r3-console-19-small-ones.md) | fixed | `a stale form neither overwrites a monitor nor brings it back` |
| J5 | [A restore revokes a host that an earlier release expired](r3-j05-restore-revokes-an-expired-host.md) | fixed | `a_host_that_an_earlier_release_expired_since_the_backup_is_expired_and_not_revoked` |
| J11 | [A boot without the recorder left no gap in `seen`](r3-j11-boot-without-the-recorder.md) | partly fixed | `a_boot_in_which_only_the_agent_ran_is_a_gap` |
| J14 | [A damaged Mach-O program was clean where YARA matches](r3-j14-damaged-mach-o.md) | fixed for `macho` | `a_mach_o_program_with_a_damaged_command_is_not_clean` |
| J16 | ["Not in the count" names hosts that the question is not about](r3-j16-account-counts-the-whole-fleet.md) | fixed | `only_hosts_in_scope_are_said_to_be_missing_from_the_count` |
| J37 | [A leader's death empties its open late records](r3-j37-late-matches-die-with-the-leader.md) | fixed | `a_late_match_outlives_a_sweeper_that_dies_before_the_record_closes` |
| J9 | [Advisories' own numbering is not known outside `packages`](r3-j9-versions-outside-packages.md) | fixed | `a_version_in_an_osquery_row_is_numbered_as_its_products_advisories_are` |
| K2 | [A restore passes for whole when every keeper was cut off](r3-k02-every-keeper-is-cut-off.md) | partly fixed | `a_certificate_that_is_later_than_every_keepsake_makes_a_finished_restore_unfinished` |
| K4 | [Damage destroys the last copy of a revocation or a monitor](r3-k04-destroyed-change.md) | fixed | `a_destroyed_revocation_and_a_destroyed_monitor_come_back_from_a_keepsake` |
| K1 | [A resumed querier votes](r3-k1-resumed-querier-votes.md) | also fixed for checkpointed processes (no real checkpoint tried) | `nor_do_those_that_were_restored_into_new_processes_on_a_clock_that_ran_on` |
| K18 | [Sockets in the network namespace of one thread were denied](r3-k18-namespace-of-one-thread.md) | partly fixed | `a_listener_in_the_namespace_of_one_thread_is_seen` |
| K22 | [An event for late matches has a count that its answer lacks](r3-k22-count-of-a-late-event.md) | fixed | `an_event_for_a_late_match_has_the_count_of_the_answer_that_it_links` |
| K29 | [After a rollback, sweeps of a lost term outrank the present ones](r3-k29-lost-term-outranks-the-present.md) | fixed | `a_rollback_that_loses_only_a_term_publishes_a_version` |
| K3 | [A disk with an unaudited change of another history passes for an old one](r3-k3-unaudited-change-of-another-history.md) | fixed | `any_change_of_another_history_shows_for_ever` |
| K69 | [Each rotation lengthens every update of a relay's view](r3-k69-rotations-lengthen-every-update.md) | fixed | `a_delta_does_not_grow_with_the_rotations_before_it` |
|  | [A host that was frozen drops whole sweeps](r3-new-a-frozen-host-drops-sweeps.md) | fixed | `a_host_that_was_frozen_loses_repeats_and_no_sweep` |
|  | [A lunch break gives a store that never opened a new grace](r3-new-a-lunch-break-renews-the-grace.md) | fixed | `a_store_that_never_opened_gets_no_new_grace_after_its_lunch_break` |
|  | [A restore to the middle of a rotation silences the fleet](r3-new-a-restore-in-a-rotation-silences-the-fleet.md) | fixed | `agents_take_a_retired_key_back_from_queriers_that_were_restored_to_the_middle_of_its_rotation` |
|  | [A slow store stays at rest after a short outage](r3-new-a-slow-store-stays-at-rest.md) | fixed | `a_slow_store_that_missed_a_few_sweeps_is_waited_for_again_once_it_has_replied` |
|  | [Another fleet's backup destroys the keepsakes](r3-new-another-fleets-backup.md) | fixed | `another_fleets_backup_leaves_the_keepsakes_for_the_right_one` |
|  | [A new certificate authority stops every keepsake](r3-new-authority-stops-keepsakes.md) | fixed | `the_certificate_authority_is_replaced` |
|  | [Changes made while a restore waits for a list are lost in the next](r3-new-changes-while-a-restore-waits.md) | fixed | `a_revocation_while_a_restore_waits_for_a_list_outlasts_the_next_restores` |
|  | [A complete late record lacks most of a slow store](r3-new-complete-record-lacks-a-slow-store.md) | fixed | `a_record_that_lacks_most_of_a_slow_store_is_not_complete` |
|  | [Compressing an old dated log hid the live one](r3-new-compressed-old-log.md) | fixed | `every_dated_file_that_grows_is_read_whichever_was_written_last` |
|  | [`ask` takes a cut-off querier's old refusal](r3-new-cut-off-queriers-old-refusal.md) | fixed | `a_querier_that_may_have_missed_that_a_fact_is_searchable_sends_its_asker_to_another` |
|  | [A daily monitor never hears the stores that are closed at midnight UTC](r3-new-daily-monitor-misses-closed-stores.md) | fixed | `a_daily_monitor_asks_again_within_the_hour_while_stores_are_closed` |
|  | [A distrusted no cures a remembered match](r3-new-distrusted-no-cures-a-match.md) | fixed | `a_no_that_may_be_another_machines_cures_nothing` |
|  | [A half-logged osquery run denied the rest of its rows](r3-new-half-logged-osquery-run.md) | fixed | `a_run_that_is_still_being_logged_denies_none_of_its_rows` |
|  | [`host show` misses late matches](r3-new-host-show-misses-late-matches.md) | fixed | `late_verdicts_are_signed_and_saved_beside_an_answer_that_does_not_change` |
|  | [Named questions make a keepsake too large to return](r3-new-keepsake-too-large-to-return.md) | fixed | `named_questions_that_are_too_large_to_keep_are_named_as_lost` |
|  | [A late keepsake undoes the revocation of a token](r3-new-late-keepsake-undoes-a-revocation.md) | fixed | `a_keepsake_that_comes_late_gives_no_secret_back_to_a_name_that_was_revoked_meanwhile` |
|  | [A keepsake undoes a later deletion, or shortens the retention](r3-new-late-keepsake-undoes-deletions.md) | fixed | `a_late_keepsake_neither_undoes_a_deletion_nor_shortens_the_retention` |
|  | [A querier that outlives the others makes current keepsakes look stale](r3-new-lone-querier-makes-keepsakes-look-stale.md) | fixed | `a_querier_that_outlived_the_others_does_not_count_as_the_lost_ledgers_end` |
|  | [An older sweep's no's wipe newer matches from memory](r3-new-older-no-wipes-newer-matches.md) | fixed | `the_noes_of_a_sweep_that_ends_last_cure_no_match_of_a_later_one` |
|  | [A new osquery database kept the old rows](r3-new-osquery-database.md) | fixed | `rows_outlast_a_reset_once_osquery_shows_that_it_kept_its_database` |
|  | [An agent that was paused over two rotations denied the file between them](r3-new-paused-agent-skips-a-log.md) | fixed | `a_file_that_was_moved_away_is_followed_by_a_loss_unless_it_was_watched` |
|  | [A literal among records, a slip behind `filter` or `map`, and a number for a version were a certain 0](r3-new-plain-slips.md) | fixed | `a_slip_is_refused_or_warned_of_in_every_list_and_behind_filter_and_map` |
|  | [Removed relays leave a restore unfinished](r3-new-replaced-relays-hold-up-a-restore.md) | fixed | `a_restore_finishes_though_half_of_the_backups_keepers_were_removed` |
|  | [A restore forgets that a host was reimaged](r3-new-restore-forgets-a-reimaging.md) | fixed | `machines_that_were_reimaged_since_the_backup_are_still_told_that_they_were_replaced` |
|  | [A restore from within a rotation leaves a revoked host the secret](r3-new-restore-in-a-rotation-leaves-the-secret.md) | fixed | `a_rotation_that_is_finished_again_does_not_pass_for_one_that_shut_out_a_later_host` |
|  | [A restore makes a revoked host merely expired](r3-new-restore-unrevokes-a-readmitted-host.md) | fixed | `an_expired_host_that_was_readmitted_and_then_revoked_since_the_backup_is_revoked` |
|  | [A revocation is lost in a restore a second later](r3-new-revocation-lost-a-second-later.md) | fixed | `a_revocation_is_on_the_keepers_disks_before_it_is_reported_though_queriers_are_frozen` |
|  | [A STIX indicator was taken though its later version is revoked](r3-new-revoked-stix-version.md) | fixed | `a_stix_object_is_revoked_in_all_its_versions` |
|  | [A search dropped the spaces, dot or brackets that bounded its text](r3-new-search-drops-its-edges.md) | fixed | `a_search_keeps_the_edges_of_its_text` |
|  | [A search missed documented spellings in a longer text](r3-new-search-misses-a-spelling.md) | fixed | `a_search_finds_each_documented_spelling_in_a_longer_text` |
|  | [A new webhook never gets `monitor.firing`](r3-new-webhook-never-gets-firing.md) | fixed | `a_new_webhook_hears_that_a_monitor_is_firing_although_a_spread_was_pending` |
|  | [An original that wakes is taken for an older disk](r3-new-woken-original-is-an-older-disk.md) | fixed | `the_run_that_an_older_disk_replaced_is_not_itself_doubted_when_it_turns_up` |
|  | [Tests that fail by chance](r3-tests-that-fail-by-chance.md) | partly fixed | `many_open_calls_end_once_a_silent_leader_has_a_successor` |
| 106 | [An outbreak in a slow store is refused as "the leader was lost"](r3-106-outbreak-in-a-slow-store-is-refused.md) | fixed | `a_trial_refutes_only_an_answer_that_lacks_what_it_has_brought` |
| 107 | [A querier that is briefly cut off saves a false `suspect`](r3-107-briefly-cut-off-querier-saves-suspect.md) | fixed | `a_querier_that_is_briefly_cut_off_saves_no_suspect_answer` |
| 108 | [A question with little time blames a healthy fleet](r3-108-short-timeout-is-saved-as-suspect.md) | fixed | `no_short_timeout_makes_a_healthy_fleet_suspect` |
| J28 | [Answers are `suspect` while many hosts switch off in one instant](r3-j28-hosts-switch-off-together.md) | partly fixed | none |
| J35 | [The path with no relay outlasts a question that has queued](r3-j35-direct-path-outlasts-a-question.md) | fixed in virtual time, and not confirmed at full size | `a_question_with_little_time_left_has_the_missing_hosts_asked_soon_enough` |
| J38 | [`waited_for` says `replies` although silent hosts held the answer up](r3-j38-waited-for-says-replies.md) | fixed | `witnesses_that_follow_a_long_wait_for_silent_stores_do_not_hide_it` |
| K5 | [A copy that has every answer says no for its original](r3-k05-copy-that-is-as-new-as-its-original.md) | open | `a_copy_that_has_every_answer_does_not_say_no_for_its_original` |
| K6 | [A copy that is under a minute older is believed after ten minutes](r3-k06-slightly-older-copy.md) | partly fixed | `a_doubt_lasts_unless_a_power_cut_may_explain_the_disk` |
| K7 | [A guest whose card has a maker's address passes for physical](r3-k07-guest-with-a-makers-address.md) | partly fixed | `an_older_copy_of_a_guest_is_doubted_although_its_card_has_a_makers_address` |
| K8 | [A copy of an agent's memory is never found](r3-k08-copy-of-the-memory.md) | partly fixed | `a_guest_that_is_cloned_while_it_runs_reports_itself_once_it_has_other_cards` |
| K9 | [Relays hide hosts that the path with no relay has yet to reach](r3-k09-hosts-with-no-direct-path-yet.md) | partly fixed | `a_querier_that_has_just_started_on_an_empty_disk_lets_no_match_be_hidden` |
| K19 | [An honest relay is named after a restart, or after it moves](r3-k19-relay-named-after-a-move.md) | fixed | `a_querier_that_starts_just_after_a_move_does_not_name_the_new_relay` |
| K23 | [The interval of an unfinished restore lacks hosts](r3-k23-interval-of-an-unfinished-restore.md) | fixed | `an_unfinished_restore_allows_for_hosts_that_nothing_records` |
| K24 | [A confirmed restore lacks a host that nothing records](r3-k24-confirmed-restore-lacks-a-host.md) | open | `a_confirmed_restore_names_what_it_may_lack_and_takes_back_an_unrecorded_host_that_calls` |
| K26 | [Some access outlasts a revocation or a demotion](r3-k26-access-that-outlasts-its-end.md) | partly fixed | `revoking_a_stolen_admin_token_ends_all_that_came_of_it_and_nothing_else` |
| K30 | [Most of the fleet is kept switched off under `verified` answers](r3-k30-most-of-the-fleet-is-kept-closed.md) | partly fixed | `a_fifth_of_the_fleet_is_flagged_as_soon_as_the_rest_has_opened_and_is_never_learned` |
| K32 | [A relay that invents a host in another's name is not named](r3-k32-invented-host-names-nobody.md) | partly fixed | `a_relay_is_named_for_passing_on_an_unknown_host_even_just_after_a_restore` |
| K33 | [A narrow question is `verified` with a fifth of the fleet hidden](r3-k33-narrow-question-with-a-fifth-hidden.md) | fixed | none |
| K34 | [At 600 a minute, questions run out of time before they are queued](r3-k34-questions-starve-behind-sweeps.md) | partly fixed | `commands_are_not_starved_by_sweeps_that_keep_the_thread_busy` |
| K36 | [A hidden fifth of a busy fleet is refused, and not flagged](r3-k36-hiding-under-load-is-refused.md) | partly fixed | `hiding_in_a_larger_late_fleet_has_few_questions_refused_in_the_end` |
| K45 | [A leader whose own link queues replies takes that for overload](r3-k45-queued-link-passes-for-overload.md) | fixed | `a_link_that_is_too_narrow_for_the_load_shows_as_lost_pings` |
| K47 | [A new list spoils answers while it spreads](r3-k47-a-list-spoils-answers.md) | fixed for 10,000 addresses | `the_stores_of_a_large_fleet_begin_on_a_new_list_in_turn_unless_it_is_small` |
| K50 | [A leader's short freeze is blamed on the hosts, or on load](r3-k50-short-freeze-blames-hosts.md) | fixed | `a_querier_that_is_frozen_at_any_point_of_a_sweep_still_hears_every_host` |
|  | [Any analyst can take a list that a restore lost](r3-new-analyst-takes-a-lost-list.md) | fixed | `no_analyst_takes_a_lost_list_that_an_admins_monitor_reads` |
|  | [Asking for gaps failed on every healthy host](r3-new-asking-for-gaps-fails.md) | fixed | `a_host_with_no_gaps_denies_having_one` |
|  | [Large request bodies counted against no share](r3-new-bodies-count-against-no-share.md) | fixed | `a_caller_that_holds_many_large_bodies_may_send_only_small_ones` |
|  | [Changes made while too few keepsakes are back reach none](r3-new-changes-while-keepsakes-are-missing.md) | fixed | `a_revocation_while_too_few_keepsakes_are_back_outlasts_the_next_restore` |
|  | [`list check` left out a list of text, unsaid](r3-new-check-skips-a-list-of-text.md) | fixed | `a_check_names_the_list_of_text_that_it_cannot_look_up` |
|  | [A command that was held up before it had an ID undid a later change](r3-new-command-held-up-before-its-id.md) | fixed | `a_change_that_is_held_up_before_it_has_an_id_yields_only_to_a_later_one` |
|  | [A copy from before a move is never greeted](r3-new-copy-from-before-a-move.md) | fixed | `moved_clones.rs` |
|  | [A domain was taken for its parent, or for another](r3-new-domain-becomes-its-parent.md) | fixed | `a_domain_is_never_taken_for_its_parent_or_its_neighbour` |
|  | [An excluded file was read through a second mount](r3-new-excluded-file-under-a-second-mount.md) | fixed | `a_mount_is_excluded_with_its_later_copies_in_a_container_too` |
|  | [The first line of a quiet log was denied](r3-new-first-line-of-a-quiet-log.md) | fixed | `the_first_line_of_a_log_is_read_though_the_log_is_moved_at_once` |
|  | [What a querier hears without a majority is lost](r3-new-heard-without-a-majority.md) | fixed | `a_match_and_its_date_reach_the_ledger_although_their_lone_querier_restarts_and_follows` |
|  | [A command that was held up takes a new ID, and undoes a later change](r3-new-held-command-takes-a-new-id.md) | fixed | `a_change_that_is_held_up_between_two_requests_takes_no_new_id` |
|  | [An ordinary host failed every search of process names](r3-new-idle-host-fails-searches-of-names.md) | fixed | `an_ordinary_hosts_rows_deny_a_name_that_none_of_them_has` |
|  | [Knocks overflow the queriers' sockets when a whole fleet starts](r3-new-knocks-overflow-at-the-start.md) | open | none |
|  | [Narrowing a monitor for a moment erased a failing match](r3-new-labels-no-cures-a-match.md) | fixed | `a_no_that_comes_from_its_labels_cures_no_match` |
|  | [A late keepsake undoes a setting](r3-new-late-keepsake-undoes-settings.md) | fixed | `a_keepsake_that_comes_late_undoes_no_setting_that_was_chosen_meanwhile` |
|  | [`answer list --latest` took other periods and groupings for one question](r3-new-latest-answers-merge-questions.md) | fixed | `the_latest_answers_include_one_for_each_grouping_and_period` |
|  | [A removed snap's empty folder took `packages` away](r3-new-leftover-snap-folder.md) | fixed | `an_empty_folder_is_a_snap_only_while_its_image_is_there` |
|  | [A link to another site matched a list of domains](r3-new-link-ends-like-a-listed-domain.md) | fixed | `a_domain_holds_its_subdomains_in_any_case_and_alphabet` |
|  | [A published list of hosts gives a question no scope](r3-new-list-of-hosts-is-no-scope.md) | fixed | `a_published_list_of_hosts_gives_a_question_its_scope` |
|  | [A long question never reaches a store with a small MTU](r3-new-long-question-misses-a-narrow-link.md) | fixed | `a_datagram_crosses_a_link_with_a_smaller_mtu` |
|  | [The lead bounces between the two queriers of a lossy data centre](r3-new-lossy-data-centre-bounces-the-lead.md) | fixed | `the_lead_leaves_a_data_centre_that_loses_packets` |
|  | [A lost reply makes a host's own disk older](r3-new-lost-reply-ages-a-disk.md) | fixed | `a_disk_keeps_the_date_of_a_run_that_never_heard_that_it_had_leave` |
|  | [More kinds of a server's error replaced a list](r3-new-more-errors-replace-a-list.md) | fixed | `a_few_entries_among_other_words_may_be_a_servers_message` |
|  | [A move lifts the doubt about an older disk](r3-new-move-lifts-a-doubt.md) | fixed | `an_older_copy_stays_doubted_all_through_a_move_of_its_original` |
|  | [Agents ignore a querier that has moved](r3-new-moved-querier-is-ignored.md) | fixed | `hosts_follow_a_querier_that_has_moved_after_their_next_knock_at_another` |
|  | [No's to another list or period hide matches](r3-new-noes-on-other-terms.md) | fixed | `a_no_to_a_list_that_a_host_never_matched_cures_no_other_version` |
|  | [Notices lapse on the fifth day of a holiday](r3-new-notices-lapse-in-a-holiday.md) | fixed | `a_notice_grows_no_older_in_a_holiday_even_one_that_is_set_again_or_has_ended` |
|  | [After a disk fault, a querier gives an old fleet as current](r3-new-old-fleet-given-as-current.md) | fixed | none |
|  | [A keepsake of `9816bd34` finishes a restore as whole](r3-new-old-keepsake-finishes-a-restore.md) | fixed | `a_keepsake_of_9816bd34_gives_back_what_an_earlier_backup_lacks` |
|  | [A packager's suffix was compared though the question lacked it](r3-new-packagers-suffix.md) | fixed | `what_a_packager_adds_is_not_compared_unless_the_question_has_it` |
|  | [A path lost its case in a fact such as `hostPath`](r3-new-path-loses-its-case.md) | fixed | `a_path_keeps_its_case_in_a_fact_that_is_named_for_a_host` |
|  | [A proof that a restore brought back spoils all evidence](r3-new-regained-proof-spoils-evidence.md) | fixed | `a_proof_that_no_longer_holds_is_left_out_of_evidence_and_its_relay_is_still_named` |
|  | [A relay with another ID is shut out after a restore](r3-new-renumbered-relay-is-shut-out.md) | fixed | `a_relay_that_a_restore_gave_another_id_gets_back_in_after_a_rotation` |
|  | [A replaced machine's key cannot be revoked](r3-new-replaced-key-cannot-be-revoked.md) | fixed | `a_machine_that_was_replaced_can_still_be_revoked` |
|  | [Replies leave from another address than the one that was called](r3-new-replies-leave-from-another-address.md) | fixed | `a_server_replies_to_each_peer_from_the_address_that_it_called` |
|  | [A restore believes a later host's older disk](r3-new-restore-believes-a-later-hosts-older-disk.md) | fixed | `an_older_copy_of_a_host_that_enrolled_since_the_backup_is_doubted_after_a_restore` |
|  | [A restored alarm swallows the next firing](r3-new-restored-alarm-swallows-a-firing.md) | fixed | `an_alarm_that_began_since_the_backup_recovers_once_its_host_says_no` |
|  | [A rolling restart loses the questions that were forwarded to the leader](r3-new-rolling-restart-loses-questions.md) | fixed | `a_leader_that_retires_finishes_the_calls_that_it_has_taken` |
|  | [A cleaned host went on matching after osquery got a new database](r3-new-row-outlives-its-database.md) | fixed | `a_quiet_querys_row_does_not_outlive_its_database_but_outlasts_anothers_edit` |
|  | [`rpm -U` installs nothing](r3-new-rpm-upgrade-installs-nothing.md) | fixed | `the_version_is_that_of_the_changelogs_newest_release` |
|  | [A second restore stops naming lost questions](r3-new-second-restore-forgets-lost-questions.md) | fixed | `named_questions_that_were_too_large_to_keep_are_named_by_a_second_restore_too` |
|  | [`sockets` kept a sleeping process's old path](r3-new-sleeping-holders-old-path.md) | fixed | `a_sleeping_holder_has_the_new_path_of_its_program` |
|  | [Two finds that stay](r3-new-small-open-faults.md) | left as they are | none |
|  | [With only snapshot queries, one torn line left a gap for good](r3-new-snapshot-gap-never-ends.md) | fixed | `a_torn_snapshot_is_missed_only_until_every_query_has_had_the_time_to_run_again` |
|  | [A stalled `data_dir` took `osquery` away](r3-new-stalled-disk-stops-osquery.md) | fixed | `a_rotated_log_is_read_on_while_the_disk_for_its_rows_is_stalled` |
|  | [A list of text kept its quotes and invisible marks](r3-new-text-list-keeps-quotes.md) | fixed | `a_list_of_text_has_no_quotes_of_a_table_and_nothing_invisible` |
|  | [Rows that MISP marks as not for detection were taken](r3-new-to-ids-is-ignored.md) | fixed | `a_row_that_is_not_for_detection_is_left_out_by_every_reader` |
|  | [osquery's weekly reset left an idle host with a gap](r3-new-weekly-reset-leaves-a-gap.md) | fixed | `a_run_whose_counter_is_back_at_0_denies_no_row_that_may_still_be_there` |
|  | [A wrapped SHA-256, and some ways of writing a path, gave `clean`](r3-new-wrapped-hash-and-paths.md) | fixed | `a_sha256_that_is_wrapped_in_its_middle_is_taken_whole` |
|  | [Publishing or withdrawing a list takes another with it](r3-new-list-published-apart.md) | fixed | `a_files_lists_leave_alone_one_that_was_published_apart_under_their_name_and_a_kind` |
|  | [A change that was held up in a read undid a later one](r3-new-command-held-up-in-a-read.md) | fixed | `a_command_that_was_held_up_in_what_it_reads_first_gives_way_to_a_later_one`, unsaid.test.js |
|  | [Overlapping commands for different people refuse each other](r3-new-sessions-end-in-turn.md) | fixed | `a_change_that_is_held_up_yields_to_none_for_another_person_or_relay` |
|  | [A webhook's event is given up when a clock jumps](r3-new-clock-jump-gives-up-a-call.md) | fixed | `a_call_that_has_hardly_been_tried_is_not_given_up_however_old_its_event_seems` |
|  | [A feed's update fires a monitor on an exempt host](r3-new-feed-update-fires-on-an-exempt-host.md) | fixed | `a_check_still_has_the_list_of_its_sweep_after_that_is_replaced` |
|  | [A match that was once ruled out is never new again](r3-new-ruled-out-match-is-never-new.md) | fixed | `a_match_that_was_ruled_out_is_new_when_it_is_back` |
|  | [A quiet monitor fires on an unrelated question's matches](r3-new-unrelated-question-fires.md) | fixed | `a_quiet_monitor_keeps_its_silent_matches_unless_it_is_given_an_unrelated_question` |
|  | [A daily monitor's webhook is left at `stopped`](r3-new-daily-monitor-is-left-stopped.md) | fixed | `a_querier_that_is_cut_off_warns_even_a_daily_monitors_webhook_and_then_calls_it_no_more` |
| K25 | [A monitor stays healthy while it rests](r3-k25-healthy-while-resting.md) | partly fixed | `after_a_quiet_time_a_slow_group_rests_briefly_but_not_for_ever` |
| J18 | [A revoked host reads for an hour](r3-j18-revoked-host-reads-for-an-hour.md) | partly fixed | `steady_revocations_get_four_rotations_at_once_and_then_one_an_hour` |
| J19 | [A cut-off querier serves live metrics to a revoked token](r3-j19-revoked-token-reads-metrics.md) | fixed (the five minutes stay) | `a_querier_that_is_cut_off_soon_has_nothing_new_in_its_metrics` |
|  | [A leader's wrong clock changes the age of a disk](r3-new-slow-clock-ages-a-disk.md) | fixed | `a_copy_that_was_made_while_the_leaders_clock_was_fast_is_older_all_the_same` |
|  | [After a power cut, hosts' own disks are taken for older](r3-new-power-cut-ages-every-disk.md) | fixed | `a_guest_is_not_made_older_by_its_own_match_from_before_it_had_leave` |
|  | [A copy that lacks only answers without leave is believed](r3-new-answers-without-leave-age-no-disk.md) | fixed | `a_copy_that_lacks_only_answers_without_leave_is_older` |
|  | [A host that ran all through a restore is taken for an older disk](r3-new-running-host-is-older-after-a-restore.md) | fixed | `a_run_that_is_displaced_says_that_it_had_leave` |
|  | [A host whose dock is swapped takes itself for a clone](r3-new-swapped-dock-makes-a-clone.md) | fixed | `a_physical_host_whose_dock_is_swapped_while_it_runs_is_no_clone_then_or_after_a_restart` |
|  | [An outbreak that is cured step by step ends as a false `suspect`](r3-new-slow-cure-ends-suspect.md) | fixed | `so_does_one_that_is_cured_one_or_two_hosts_at_a_time` |
|  | [Relays hide part of a large store that is back from an outage](r3-new-large-store-is-partly-asked.md) | fixed | `every_part_of_a_large_store_that_is_back_from_an_outage_is_asked` |
|  | [A new store is taken for a misspelt one](r3-new-new-store-seems-misspelt.md) | fixed | `a_new_store_is_not_taken_for_a_misspelt_one` |
| K15 | [One token's flood of questions pushes out another's outbreak](r3-k15-flood-pushes-out-an-outbreak.md) | partly fixed | `an_outbreak_outlasts_the_flood_of_another_token` |
| K67 | [An original that wakes during an outage is forgotten after it](r3-k67-original-wakes-in-an-outage.md) | fixed | `the_next_leader_doubts_a_host_whose_original_woke_and_checked_in_during_an_outage` |
| J46 | [A host that starts in an outage is slow to get leave after it](r3-j46-slow-to-get-leave.md) | open | `a_host_of_a_large_fleet_asks_for_leave_soon_after_an_outage` |
|  | [An upgrade stopped a monitor, and hid saved answers](r3-new-upgrade-refuses-stored-questions.md) | fixed | `a_member_that_no_built_in_fact_has_is_refused_however_it_is_reached` |
|  | [A list that kept changing never reached the last stores](r3-new-busy-list-misses-late-stores.md) | fixed | `a_list_that_is_replaced_before_a_stores_turn_does_not_put_that_turn_off` |
|  | [A full stop after a version gave a no](r3-new-full-stop-after-a-version.md) | fixed | `a_sentences_full_stop_is_no_part_of_a_version` |
|  | [A place in a list with a gap was answered](r3-new-place-in-a-list-with-a-gap.md) | fixed | `what_a_further_item_could_change_fails` |
|  | [Two hosts in a list with bullets became a range](r3-new-bullets-become-a-range.md) | fixed | `a_bullet_on_the_next_line_makes_no_range` |
|  | [A short list of text was refused as a server's message](r3-new-sentences-pass-for-a-message.md) | fixed | `a_list_of_text_may_be_of_sentences` |
|  | [Pulses hand the lead to a querier that hears less, or that keeps pausing](r3-new-pulses-move-the-lead-for-the-worse.md) | fixed | `the_winner_of_a_trial_is_the_fittest_for_minutes_unless_it_gives_way`, `queriers_that_keep_pausing_or_are_briefly_cut_off_make_none_poorly_linked` |
|  | [A top relay that is behind with its work is named as a dropper](r3-new-a-top-relay-that-is-behind-is-named.md) | fixed | `a_top_relay_that_is_behind_with_its_work_is_not_named_until_it_dies` |
|  | [Trials go to the same two queriers](r3-new-trials-go-to-the-same-two.md) | fixed | `every_querier_gets_a_trial_although_the_nearest_always_offer_first` |
|  | [Rolled-back queriers verify answers though no keepsake has vouched for them](r3-new-nobody-vouched-for-a-rollback.md) | fixed | `a_rolling_restart_does_not_vouch_for_disks_that_were_rolled_back`, `nor_does_a_keeper_that_has_lost_its_keepsake_but_an_admin_can` |
|  | [A second restore undoes a host's move](r3-new-second-restore-undoes-a-move.md) | fixed | `a_host_that_was_moved_back_stays_there_after_an_older_backup_and_then_a_newer` |
|  | [What a keepsake brings back is not in the audit log](r3-new-regained-changes-are-not-logged.md) | fixed, but for dormant hosts, clones and retention | `what_comes_back_is_in_the_audit_log_once` |
|  | [An upgrade stopped a path indicator with `{*}` for a GUID](r3-new-wildcard-guid-is-refused.md) | fixed | `a_path_is_found_as_a_report_prints_it` |
|  | [A container that was replaced during a hash scan cost the host its verdict](r3-new-replaced-container-fails-the-scan.md) | fixed | `a_scan_goes_on_by_another_way_when_a_containers_process_ends` |
|  | [A hardened service in a container failed every hash scan](r3-new-hardened-service-fails-the-scan.md) | fixed | `what_a_containers_service_hides_from_itself_is_no_gap_and_is_hashed` |
|  | [A late record is complete although its store's relays died](r3-new-complete-record-with-dead-relays.md) | fixed | `a_record_is_complete_only_if_one_of_the_stores_own_relays_has_lasted` |
| J41 to J44, J47 to J52, J57 | [Checks had been loosened](../strict-checks.md) | strict again, or judged right | see there |
|  | [A watch says "up" when matches have only switched on](r3-new-watch-says-up-for-hosts-that-switch-on.md) | fixed | `matches_that_switch_on_as_others_switch_off_are_no_sure_rise` |
|  | [The console refuses a list's next file](r3-new-console-refuses-a-lists-next-file.md) | fixed | unsaid.test.js |
|  | [Choosing a period spoils a watch](r3-new-period-spoils-a-watch.md) | fixed | unsaid.test.js |
|  | [A feed put a hoster's whole network on the list](r3-new-hosters-network-is-listed.md) | fixed | `a_network_whose_record_also_gives_a_host_in_it_is_asked_about` |
| K16 | [A locked or backdated file on Windows is `clean`](r3-k16-locked-or-backdated-file-on-windows.md) | open | none |
|  | [After a restore, an excuse that had ended gave a false `recovered`](r3-new-old-excuse-ends-an-alarm.md) | fixed | `an_excuse_that_has_ended_since_the_backup_ends_no_alarm` |
|  | [A monitor that fires during a restore excuses a match](r3-new-restored-monitor-excuses-a-match.md) | fixed | `an_alarm_that_fires_before_the_keepsakes_are_back_is_still_the_one_that_was_open` |
|  | [An edited monitor forgets a match that it still asks for](r3-new-edited-monitor-forgets-a-match.md) | fixed | `a_quiet_monitor_keeps_its_silent_matches_unless_it_is_given_an_unrelated_question` |
|  | [Two feeds with like names refuse each other](r3-new-two-feeds-refuse-each-other.md) | fixed | `a_change_that_is_held_up_yields_only_to_one_of_the_same_list_or_store` |
|  | [Publishing unchanged feeds uses up a token's changes](r3-new-unchanged-feeds-use-up-changes.md) | fixed | `a_request_that_changes_nothing_uses_up_none_of_its_callers_changes` |
|  | [In the console, a server's message replaces a list](r3-new-console-takes-a-servers-message.md) | fixed | `a server's message in any words replaces no list` |
|  | [A search by time finds nothing after the clocks have changed](r3-new-search-across-a-change-of-clocks.md) | fixed | `history finds an answer by its time after the clocks have changed` |
|  | [A slow save takes the console away from another page](r3-new-slow-save-moves-the-console.md) | fixed | `a slow save or deletion leaves its user on the page that they have gone to` |
|  | [After a restore, a webhook's last word stays `suspect`](r3-new-restore-owes-no-resumed.md) | fixed | `trouble_that_began_since_the_backup_is_said_to_be_over_after_a_restore` |
|  | [A renaming mixes up which questions a host's no has cured](r3-new-renaming-mixes-up-cures.md) | fixed | `a_renamed_hosts_no_cures_no_list_but_one_that_it_matched` |
|  | [Enrolling an older copy makes its cards pass for the last run's](r3-new-enrolling-hides-an-older-disk.md) | fixed | `an_older_copy_on_other_cards_is_doubted_although_it_is_enrolled_there` |
|  | [Giving an older copy a new identity forgets its original](r3-new-new-identity-forgets-the-original.md) | fixed | `the_next_older_copy_is_doubted_too_and_the_original_is_believed_once_both_have_other_keys` |
|  | [A disk that was last used by `23f36eb5` is never taken for older](r3-new-undated-disk-is-never-older.md) | fixed | `a_copy_from_before_disks_had_dates_is_older_once_its_host_has_dated_one` |
|  | [Hosts send to a removed relay's address for good](r3-new-removed-relay-is-greeted-for-good.md) | fixed | `a_host_stops_greeting_at_a_former_relay_once_that_is_removed` |
|  | [A late record is `complete` although a move took every route to its late match](r3-new-record-is-complete-after-a-move.md) | fixed | `nor_is_it_if_the_host_or_its_store_has_been_moved` |
| J15 | [A successor's `verified` can replace the `suspect` of a leader that gave way](r3-j15-successor-replaces-a-suspect.md) | fixed | `a_second_verified_does_not_replace_a_first_suspect_that_had_its_time` |
|  | [A machine that is resumed dates its own disk before it is judged](r3-new-resumed-machine-dates-its-own-disk.md) | open | `a_run_that_was_displaced_while_it_was_paused_claims_the_date_from_before_its_pause` |
|  | [A quiet log's only line was rotated out, and denied](r3-new-line-is-rotated-out.md) | fixed, but for a log's first copy | `a_line_that_is_rotated_out_of_the_kept_files_while_nobody_watches_is_reported_as_lost` |
|  | [A flow's two hosts became a range](r3-new-flow-becomes-a-range.md) | fixed | `two_addresses_that_may_be_a_flow_or_a_range_are_asked_about` |
|  | [Tests had features of a library that the shipped programs lacked](r3-new-tests-have-other-features.md) | fixed | `.ci/features` |
|  | [Excluding `/proc` hid every container's own files](r3-new-excluding-proc-hides-containers.md) | fixed | `a_file_system_that_only_a_container_has_is_hashed` |
|  | [One sandbox cost its host every hash verdict](r3-new-sandbox-fails-hash-scans.md) | fixed, from Linux 5.8 | `a_file_that_a_sandbox_has_bound_over_another_is_no_gap_and_is_hashed` |
|  | [One exclusion and many mounts stalled every scan](r3-new-many-mounts-stall-scans.md) | fixed | `a_mounts_other_names_are_found_among_very_many` |
|  | [Hashes missed some of a container's own files](r3-new-container-files-that-no-scan-reaches.md) | partly fixed | `a_mount_that_a_later_one_has_covered_hides_nothing_of_that` |
|  | [A newly scheduled osquery query never said no](r3-new-new-osquery-query-never-says-no.md) | partly fixed | `a_newly_scheduled_query_says_no_unless_its_own_log_has_lost_lines` |
|  | [Old osquery queries kept their places for good](r3-new-osquery-names-fill-up.md) | fixed | `the_queries_of_an_earlier_schedule_make_room_and_are_not_denied` |
|  | [A shipper's bookmark passed for one of the log's files](r3-new-bookmark-passes-for-a-log.md) | fixed | `a_shippers_bookmark_beside_the_log_is_none_of_its_files` |
|  | [A date's day passed for a thread's number](r3-new-day-passes-for-a-thread.md) | fixed | `a_day_or_an_hour_after_a_dot_is_not_taken_for_a_threads_number` |
|  | [A leftover copy of osquery's log denied later rows](r3-new-leftover-log-denies-rows.md) | fixed, but for a leftover with a date | `a_new_agent_denies_no_row_that_may_have_come_after_a_leftover_log` |
|  | [A quiet osquery log lost its rows at a pause](r3-new-quiet-log-loses-its-rows.md) | fixed | `rows_outlast_the_last_file_of_a_log_that_has_gone_quiet` |
|  | [After a restore, a running host's own answers make its disk look older](r3-new-own-answers-age-a-disk-after-a-restore.md) | fixed | `a_running_host_is_not_made_older_by_its_own_answers_but_a_copy_is` |
|  | [A revoked token's voucher enrols a host after a rollback](r3-new-voucher-skips-the-roll-call.md) | fixed | `nor_does_its_voucher_enrol_a_host` |
|  | [A rolling upgrade with the keepers down verifies nothing](r3-new-upgrade-awaits-a-keeper.md) | fixed | `a_rolling_upgrade_needs_no_keeper` |
|  | [A nightly backup passes dark hosts off as switched off](r3-new-restore-revives-ended-notices.md) | fixed | `a_host_that_was_off_at_the_backup_and_has_since_gone_dark_is_not_taken_to_be_off` |
|  | [An edit that was waiting in the backup undoes a later one](r3-new-waiting-edit-undoes-a-later-one.md) | fixed for a restore, open for a rollback | `an_edit_that_waited_in_the_backup_undoes_no_later_one_but_is_made_if_no_keepsake_has_it` |
|  | [A restore moves a store to other relays than the chosen ones](r3-new-restore-drops-chosen-relays.md) | fixed for running relays | `a_store_that_was_moved_to_relays_that_enrolled_since_the_backup_is_on_those` |
|  | [A list that was changed and put back keeps a restore unfinished](r3-new-unchanged-list-holds-up-a-restore.md) | fixed | `publishing_a_lost_list_again_finishes_a_restore_though_the_backup_has_the_same_entries` |
|  | [A querier that was out of touch vouches for the others' rolled-back disks](r3-new-lagging-querier-vouches.md) | open | `a_querier_that_was_frozen_does_not_vouch_for_the_disks_of_the_others` |

## Bugs found since 0.2.1

Models found these too.

| Bug | State |
|---|---|
| [Seeded tests that fail on other draws](failures-on-other-draws.md) | partly fixed |
| [A flood that lets one reply through brings no warning](a-flood-that-lets-one-reply-through.md) | partly fixed |
| [A hidden host takes a successor's requests for replays](a-host-ignores-the-successors-clock.md) | fixed |
| [Relays can learn a match from one sweeper, and hide it from the successor](new-relays-hide-from-a-successor.md) | fixed |
| [The path with no relay gives up some hosts too soon](new-the-direct-path-gives-up-too-soon.md) | fixed |

## Bugs of 0.3.0

Models found these, in `57f6bfec` or in the fixes since. [What the fixes cost](../fixes-of-0.3.1.md) has the figures at full size, and what has not been checked.

| Bug | State |
|---|---|
| [A jar that has its artifact's name nowhere in it is denied](r4-jar-without-its-name.md) | open |
| [A long monitor stops when its advisory gains a list](r4-long-monitor-stops-as-its-advisory-grows.md) | open |
| [A mended host fails if another vendor names its package differently](r4-another-vendors-name.md) | open |
| [A store's last relay is asked again too late](r4-last-relay-is-asked-again-too-late.md) | open |
| [After a rollback, a monitor can fire by an earlier question](r4-rollback-fires-by-an-earlier-question.md) | open |
| [Answers miss while many hosts switch off or on](r4-many-hosts-switch-on-or-off.md) | open |
| [Late records were complete although their hosts' relays were down](r4-complete-record-after-a-takeover.md) | open |
| [Light sweeps bury a slow fleet before any reply can show it](r4-light-sweeps-bury-a-slow-fleet.md) | open |
| [New monitors wait for minutes for their first check](r4-new-monitors-wait-for-minutes.md) | open |
| [One stolen agent makes small counts `suspect`, or holds every answer](r4-one-stolen-agent-spoils-answers.md) | open |
| [A brief made matching hosts fail](r4-brief-failed-matching-hosts.md) | partly fixed |
| [A host that is revoked after four rotations reads questions for an hour](r4-fifth-revocation-waits.md) | partly fixed |
| [A late record is incomplete with no querier at fault, and blamed the querier](r4-late-record-is-incomplete-with-no-querier-at-fault.md) | partly fixed |
| [A library in the image of a disk is denied](r4-library-in-a-disk-image.md) | partly fixed |
| [A list of 100,000 addresses got questions refused while it spread](r4-large-list-spoils-answers.md) | partly fixed |
| [A mended host matches the record for another module stream](r4-module-streams.md) | partly fixed |
| [A patched host failed for each package that Next.js carries](r4-vendored-copy-has-no-version.md) | partly fixed |
| [A querier that is resumed on a clock that ran on votes as if it had forgotten nothing](r4-resumed-on-a-clock-that-ran-on.md) | partly fixed |
| [A repeat with no change ID undoes somebody's later change](r4-repeat-with-no-id.md) | partly fixed |
| [A restore drops a change that only a minority of the keepers had](r4-change-kept-by-a-minority.md) | partly fixed |
| [A rollback that loses only the last minutes' answers is not noticed](r4-rollback-of-minutes-is-not-noticed.md) | partly fixed |
| [A script that ran was recorded only with its interpreter's hash](r4-scripts-hash-denied.md) | partly fixed |
| [A stolen agent that a restore forgot gets its relay named](r4-forgotten-agent-frames-its-relay.md) | partly fixed |
| [A store's askers fill its thin link with duplicates](r4-askers-fill-a-thin-link.md) | partly fixed |
| [After a restore, a revoked match did not hold its alarm open](r4-revoked-match-after-a-restore.md) | partly fixed |
| [Any analyst could change the lists of a monitor with a long question](r4-long-monitor-lost-the-guard-of-its-lists.md) | partly fixed |
| [Changes are lost in a restore if the 16 oldest relays were all cut off](r4-only-the-oldest-relays-keep-changes.md) | partly fixed |
| [Changes that are made before any keepsake is back reach none](r4-changes-before-any-keepsake-is-back.md) | partly fixed |
| [Every answer of a large, healthy fleet said that the direct path was down](r4-every-answer-doubted-the-direct-path.md) | partly fixed |
| [Load and slow hosts moved the sweeper's role](r4-load-moved-the-role.md) | partly fixed |
| [One token's large answers or stalled uploads stopped everybody](r4-bytes-were-not-charged.md) | partly fixed |
| [Questions were taken that no sweep could finish](r4-doomed-questions-were-admitted.md) | partly fixed |
| [Relays hid a match while the queriers relearned the hosts' addresses](r4-hidden-while-addresses-are-relearned.md) | partly fixed |
| [Relays that stall get questions refused, and not flagged](r4-stalling-relays-got-questions-refused.md) | partly fixed |
| [The farewells of a large store overflowed its line](r4-farewells-overflow-a-thin-line.md) | partly fixed |
| [`session end --made end` spared what a person made under another name](r4-made-under-another-name.md) | partly fixed |
| [A busy sweeper calls witnesses withheld that it requested too late](r4-late-request-called-withheld.md) | fixed |
| [A busy sweeper took its own delay for the stores'](r4-own-delay-taken-for-the-fleets.md) | fixed |
| [A change of leader is taken for a rollback](r4-change-of-leader-taken-for-a-rollback.md) | fixed |
| [A cleared host that matched a revised list kept its first value](r4-second-match-keeps-its-first-value.md) | fixed |
| [A closed hunt was read with the present state](r4-closed-hunts-read-with-the-present.md) | fixed |
| [A complete late record lacks a few hosts that were never asked](r4-complete-record-lacks-a-few-of-a-slow-store.md) | fixed |
| [A connection that sent nothing in the period was denied](r4-quiet-connection-denied.md) | fixed |
| [A container that used rpm kept its host from saying no](r4-container-that-uses-rpm.md) | fixed |
| [A container's packages were denied](r4-containers-packages.md) | fixed |
| [A cut name was taken for the whole, in `seen` and in osquery's rows](r4-cut-name-taken-for-whole.md) | fixed |
| [A dated log was taken for the first piece of an archive](r4-dated-log-taken-for-a-first-piece.md) | fixed |
| [A domain lost its spellings if files have its ending too](r4-domain-with-a-files-ending.md) | fixed |
| [A feed's range became its ends, and a saved e-mail's address became another](r4-ranges-over-two-lines-and-saved-mail.md) | fixed |
| [A flood of questions cost the queriers their majority](r4-flood-cost-the-majority.md) | fixed |
| [A further column of a table of packages was dropped unsaid](r4-column-of-packages-was-dropped.md) | fixed |
| [A host denied what its logs had not told it whole](r4-logs-not-read-whole.md) | fixed |
| [A host said no to an advisory that left out its release](r4-release-that-an-advisory-leaves-out.md) | fixed |
| [A host that started in an outage paused as if the whole fleet were waiting](r4-slow-to-get-leave.md) | fixed |
| [A host with a gap in its list was in no other group's interval](r4-gap-is-in-no-other-group.md) | fixed |
| [A host with an open run or a clone was certainly clean in a grouped question](r4-doubted-host-is-clean-in-a-group.md) | fixed |
| [A host with no UDP had tunnels only to the URLs that it was enrolled with](r4-tunnels-miss-queriers.md) | fixed |
| [A hunt called its webhook after its admin was revoked, or it was stopped](r4-hunts-webhook-outlives-its-end.md) | fixed |
| [A hunt ended on a no from a host that was starting or shutting down](r4-hunts-closed-on-a-passing-no.md) | fixed |
| [A hunt kept old agents' no's across an upgrade](r4-hunt-kept-noes-from-before-the-upgrade.md) | fixed |
| [A hunt took an old reply for a new one](r4-hunts-took-old-replies.md) | fixed |
| [A hunt with `--until-no` ended while hosts matched](r4-until-no-ended-with-work-left.md) | fixed |
| [A hunt's matches were not signed once it asked a wider question](r4-wider-question-was-not-signed.md) | fixed |
| [A hunt's rows showed a sensitive fact, and had other rules of their own](r4-hunts-rows-had-their-own-rules.md) | fixed |
| [A jar was denied under the name that it is shipped with](r4-jar-under-its-shipped-name.md) | fixed |
| [A kept store is read by the backup's retention period](r4-kept-store-by-the-backups-retention.md) | fixed |
| [A large backup keeps its host from denying any library](r4-large-backup-spoils-every-no.md) | fixed |
| [A large jar that a server still ran counted as mended](r4-large-open-jar.md) | fixed |
| [A late keepsake undoes a choice of the backup's own value](r4-late-keepsake-undoes-the-backups-value.md) | fixed |
| [A late keepsake undoes a relay's address, or a choice that is made while its edit waits](r4-keepsake-undoes-a-relays-address.md) | fixed |
| [A late record read as open just after its querier had closed it](r4-closed-late-record-read-open.md) | fixed |
| [A late record was complete although its hosts did not know their new relays](r4-late-record-complete-after-a-move.md) | fixed |
| [A leader that could not be called, or had a slow disk, stayed leader](r4-leader-that-cannot-be-called.md) | fixed |
| [A library in a tar in xz is denied](r4-tar-in-xz.md) | fixed |
| [A library in makeself's installer, or in a rarer form of lz4 or zstd, is denied](r4-other-forms-of-packing.md) | fixed |
| [A link in an rpm, or a table of numbers, keeps a clean host from saying no](r4-link-in-an-archive.md) | fixed |
| [A list of work missed its advisory's new list, and a new indicator](r4-hunt-missed-a-new-list-or-indicator.md) | fixed |
| [A map of packages lost members, and a flaw from version 0 left out Go's pseudo-versions](r4-map-of-packages-lost-members.md) | fixed |
| [A map that held a gap, and infinity, were given as exact values](r4-part-given-as-a-whole-value.md) | fixed |
| [A match that dies before it testifies makes later answers `suspect`](r4-dead-match-spoils-later-answers.md) | fixed |
| [A match that was moved out of a hunt's scope was shown as cleared](r4-moved-match-cleared-by-its-labels.md) | fixed |
| [A match's signed row vanished once it was cleaned, moved or revoked](r4-hunts-hid-signed-rows.md) | fixed |
| [A misspelt field of a request was left out unsaid](r4-misspelt-fields-were-left-out.md) | fixed |
| [A narrow question is `verified` while relays drop an eighth of the fleet](r4-narrow-answers-miss-a-dropped-eighth.md) | fixed |
| [A neighbour's spare tunnel vouched for a host that a firewall blocked](r4-neighbours-spare-vouched-for-a-blocked-host.md) | fixed |
| [A no to a replaced list counted, if a querier of 0.3.0 saved it](r4-old-querier-answered-a-replaced-list.md) | fixed |
| [A notice lapsed at once, just after all the clocks had stepped forward](r4-notice-lapsed-after-a-step-of-the-clocks.md) | fixed |
| [A number that osquery logs as a number is denied as text](r4-osquery-number-against-text.md) | fixed |
| [A package that another had copied in was denied](r4-vendored-npm-package.md) | fixed |
| [A package that was called as a note is was passed over](r4-package-called-as-a-note.md) | fixed |
| [A power cut could leave a confirmed change only in the logs](r4-applying-was-not-synced.md) | fixed |
| [A process's name took in a sensitive argument](r4-name-took-in-an-argument.md) | fixed |
| [A querier whose history has parted does not say so](r4-parted-querier-does-not-say-why.md) | fixed |
| [A quiet store kept the files that a compaction had replaced](r4-replaced-log-files-stayed.md) | fixed |
| [A receiver that hung stopped the fleet's questions](r4-hung-webhook.md) | fixed |
| [A record with Go's `custom_ranges` means every version](r4-go-custom-ranges.md) | fixed |
| [A relay that drops witnesses is not named while it answers no pings](r4-dropper-that-answers-no-pings.md) | fixed |
| [A relay that forges only after using up its quota is not named](r4-forgery-beyond-the-quota.md) | fixed |
| [A repeat got a final 400 in place of its saved answer](r4-repeat-is-refused-after-a-withdrawal.md) | fixed |
| [A reply's deadline waited behind the work that it bounds](r4-deadline-waited-behind-its-work.md) | fixed |
| [A restore turns a hunt's match into a clean result](r4-restore-cleans-a-hunt.md) | fixed |
| [A restore undoes `querier move`](r4-restore-undoes-querier-moves.md) | fixed |
| [A save was confirmed for bytes that were saved nowhere](r4-save-confirmed-for-other-bytes.md) | fixed |
| [A search of a Maven name saw only one spelling](r4-search-of-a-maven-name.md) | fixed |
| [A slow handshake was reported as overload, or as a lost majority](r4-slow-handshake-blamed-the-queriers.md) | fixed |
| [A slow host in a quick store never answered a hunt](r4-slow-host-never-answered-a-hunt.md) | fixed |
| [A source rpm was judged by a guessed epoch](r4-source-rpm-epoch.md) | fixed |
| [A stream's cursor gave away a sensitive group](r4-cursor-gives-away-a-group.md) | fixed |
| [A sweep said who was heard before the hosts with no relay had answered](r4-hosts-with-no-relay-accounted-early.md) | fixed |
| [A time or a number was compared as text, and a SHA-256 with a list of MD5s](r4-times-and-numbers-as-text.md) | fixed |
| [A tunnel never followed its querier to a new URL](r4-tunnel-kept-its-first-url.md) | fixed |
| [A type such as `Go C2` made a domain into a package](r4-language-makes-a-package.md) | fixed |
| [A virtual machine that was copied at any time after a restore failed questions for good](r4-copy-after-a-restore-is-doubted-for-good.md) | fixed |
| [Advisories for Go could only say no](r4-go-placeholders.md) | fixed |
| [After a restore, a monitor fired by an earlier question](r4-restore-fires-by-an-earlier-question.md) | fixed |
| [After a restore, a newer host's old agent is believed](r4-restore-believes-an-old-agent.md) | fixed |
| [After a restore, a reworded monitor fires for its old question's matches](r4-restore-keeps-a-reworded-monitors-matches.md) | fixed |
| [After a restore, heartbeats said `ok` during an alarm](r4-heartbeat-from-a-backup.md) | fixed |
| [After a restore, one passing no cleared a match](r4-restore-cleared-a-relapsed-match.md) | fixed |
| [After a restore, other hosts were sent under a `webhook-id` that had been used](r4-webhook-id-reused.md) | fixed |
| [An advisory was read only in part, so hosts said a false no](r4-advisories-read-in-part.md) | fixed |
| [An advisory's monitor stayed OK when a revision added a kind of entry](r4-monitor-follows-its-advisory.md) | fixed |
| [An agent of 0.3.0 gave a certain no about a domain](r4-old-agent-denied-a-domain.md) | fixed |
| [An agent that had been rolled back gave a certain no](r4-rolled-back-agent-was-believed.md) | fixed |
| [An alarm that was not yet delivered is never sent after a restore](r4-restore-drops-an-undelivered-alarm.md) | fixed |
| [An answer that had waited two seconds for a missing host said that it had waited for nothing](r4-late-tick-names-no-wait.md) | fixed |
| [An archive was opened only if its name said so](r4-archive-known-by-its-name.md) | fixed |
| [An honest relay is named when it moves twice in a day](r4-relay-named-after-a-second-move.md) | fixed |
| [An idle sweep could spoil the scene of a test of clones](r4-idle-sweep-races-a-test.md) | fixed |
| [An indicator that was also a word of a package was dropped unsaid](r4-indicator-beside-a-package.md) | fixed |
| [An unnamed group was taken to have no gap](r4-unnamed-list-with-a-gap.md) | fixed |
| [An unpacked jar was denied](r4-unpacked-classes.md) | fixed |
| [Both clients ignored `Retry-After`](r4-retry-after-ignored.md) | fixed |
| [Brief files that shared an inode made a scan unreadable](r4-brief-files-in-step-with-the-scanner.md) | fixed |
| [Calls that were owed were dropped within their day](r4-owed-calls-dropped.md) | fixed |
| [Damage to another change emptied later hunts](r4-damage-emptied-later-hunts.md) | fixed |
| [Disks that slow down together leave the queriers with no leader](r4-slow-disks-leave-no-leader.md) | fixed |
| [Every part of a large store polled its whole segment](r4-every-part-polled-the-whole-segment.md) | fixed |
| [Excusing a revoked match also excused the next machine of its name](r4-excuse-covered-every-machine-of-a-name.md) | fixed |
| [Folders under /home were taken for users](r4-folders-taken-for-users.md) | fixed |
| [Hosts that the lab's judge took for down were running](r4-absent-hosts-answer-in-the-lab.md) | fixed |
| [Hosts that were back from an outage took up to 12.5 s to say so](r4-slow-hellos-after-an-outage.md) | fixed |
| [Hunts and monitors forgot a second machine once it was no longer listed](r4-second-machine-is-forgotten.md) | fixed |
| [Hunts expired by a rule of their own](r4-hunts-expired-by-their-own-rule.md) | fixed |
| [In a rolling upgrade, queriers of 0.3.0 stopped running hunts](r4-old-querier-could-not-read-a-hunt.md) | fixed |
| [Large transfers failed on an ordinary link](r4-large-transfers-timed-out.md) | fixed |
| [Late records were complete after a freeze, and incomplete for no reason](r4-late-records-did-not-know-the-time.md) | fixed |
| [Libraries in some tar archives were denied](r4-forms-of-tar.md) | fixed |
| [Looking at a cleaned host erased its saved report of files](r4-report-of-files-is-overwritten.md) | fixed |
| [Old agents gave a certain no to questions that are true](r4-old-agents-say-no.md) | fixed |
| [One bad hunt stopped all, and other faults of many or large hunts](r4-one-bad-hunt-stopped-all.md) | fixed |
| [One container kept its host from denying any package](r4-container-spoils-the-hosts-no.md) | fixed |
| [One damaged archive kept a host from denying any library](r4-one-archive-spoils-every-no.md) | fixed |
| [One flaw's entry hides that another's record left a release out](r4-one-flaw-hides-a-left-out-release.md) | fixed |
| [One old agent made a grouped answer `incomplete`](r4-old-agent-leaves-groups-incomplete.md) | fixed |
| [One page of a TAXII feed passed for the whole](r4-one-page-of-a-feed.md) | fixed |
| [One slow store got most questions refused](r4-slow-store-got-questions-refused.md) | fixed |
| [One small archive, or many small files, ended every scan for libraries](r4-scanner-out-of-memory.md) | fixed |
| [Progress showed the count to an asker that was then refused](r4-progress-showed-counts-to-a-refused-asker.md) | fixed |
| [Progress was silent during an election, and a stream could end with the wrong refusal](r4-progress-is-silent-in-an-election.md) | fixed |
| [Python asked another fleet than the command line](r4-python-asks-another-fleet.md) | fixed |
| [Python replaced a list with a server's message](r4-python-took-a-message-for-a-feed.md) | fixed |
| [Python's change undid a later one if its request for an ID was held up](r4-python-change-held-up.md) | fixed |
| [Queriers that lost power together forgot where the hosts are](r4-addresses-lost-in-a-power-cut.md) | fixed |
| [Recorded orders of a higher term leave a store unheard](r4-lost-term-outranks-the-present.md) | fixed |
| [Relays and agents served sweeps that had ended](r4-ended-sweeps-were-served.md) | fixed |
| [Relays can hide the matches of an answer that was lost with its sweeper](r4-unsaved-answer-teaches-no-successor.md) | fixed |
| [Relays that kept failing kept changing the registry](r4-failing-relays-kept-changing-the-registry.md) | fixed |
| [Removed relays that still run keep a restore locked](r4-removed-relays-lock-a-restore.md) | fixed |
| [Revoking an infected host ended its alarm](r4-revoked-match-ends-its-alarm.md) | fixed |
| [Starting a closed hunt again gave its old all-clear](r4-closed-hunt-for-a-new-start.md) | fixed |
| [The SSH keys of a directory service's users were denied](r4-keys-of-directory-users.md) | fixed |
| [The console asked a monitor again without the lists that its advisory had gained](r4-console-asked-a-monitors-first-words.md) | fixed |
| [The console asked every querier after a 429](r4-console-ignored-retry-after.md) | fixed |
| [The console rounded numbers of 64 bits](r4-console-rounded-large-numbers.md) | fixed |
| [The console spoke for hosts that were not asked](r4-console-spoke-for-hosts-not-asked.md) | fixed |
| [The end of a range of one address was joined to the next range](r4-range-joined-to-the-next.md) | fixed |
| [The scanner was named `exe`](r4-scanner-named-exe.md) | fixed |
| [The second of two overlapping spans of an OSV range was lost](r4-overlapping-osv-spans.md) | fixed |
| [The warning that a change was not kept is missing, or false](r4-not-kept-warning-missing-or-false.md) | fixed |
| [Two of the fixes of restores had costs that nobody meant](r4-restore-fixes-regressions.md) | fixed |
| [With only two clocks read, a fast one makes the queriers forget matches](r4-two-clocks-expire-matches.md) | fixed |
| [`--made end` spared a token that the thief had rotated under 0.2.1](r4-rotated-before-the-upgrade.md) | fixed |
| [`NO_PROXY` ignored ranges of addresses, and webhooks had other rules](r4-no-proxy-ranges.md) | fixed |
| [`advisory check` answered about a file that somebody else had published](r4-check-answered-about-another-file.md) | fixed |
| [`host facts` left out `libraries`, with no gap](r4-host-facts-lack-libraries.md) | fixed |
| [`list check` was refused for an advisory with a long name](r4-list-check-with-a-long-name.md) | fixed |
| [`matches` denies a cut name in a row with no column of a process](r4-pattern-against-a-cut-name.md) | fixed |

## Still open

[docs/known-issues.md](../../docs/known-issues.md) is the one list of open bugs.
