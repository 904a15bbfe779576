# Nothing is trusted until somebody vouches

After a restore, or a start of most queriers on their disks alone, no token works and no waiting edit is made until a keeper or an operator vouches. The operator needs the queriers' key. No token and no other querier can do it.

## The problem

Four expected failures had one cause: something inside the doubted ledger was allowed to speak for it.

- The first admin token was let in, so that somebody could put things right. It may have been revoked since the snapshot, and it could then confirm the restore itself.
- A querier that had kept running vouched again for restarted ones. If it had been frozen, it vouched for their rolled-back disks, and every revoked token worked.
- An edit that was waiting on rolled-back disks was made at once, and so outranked the later edits in the keepsakes.
- `/metrics` was shut to the reader's token, so the alert for just this state could not fire.

## When the disks are in doubt

The old sign was "a term whose leader had only just started". It was wrong both ways. A restarted minority could win an election, which locked the fleet about one time in nine, and peers vouched to hide that. And a querier that ran on could lead a rolled-back majority, with no such term at all.

| Option | Why not, or why |
|---|---|
| Keep the sign, and stop peers vouching | A rolling restart would sometimes need a keeper, and the frozen leader stays unnoticed. |
| A new leader asks its peers whether they restarted | A round trip in every failover, and a leader that keeps its term never asks. |
| The row names the processes that hold the word, and stands while most of them run | A write at every restart. A querier with a cut link goes on believing that a dead process runs. Worked out on paper only. |
| **The querier that starts tells all the others** | Its survey already counts the queriers that have kept running. If they do not meet every majority, it has had to hear from all, so it can tell all before it votes. Chosen. |

What it tells is the end of the best log. A word counts only if its row is later. That number lives in memory: a later start inherits it from the others, and a start of all makes a new one. So nothing new is stored, and a release that does not know the request refuses it, which is taken as heard.

## Who may vouch

| Option | Why not, or why |
|---|---|
| A local command that lets every token in | The revoked ones would work while the admin revokes them again. |
| One that lets the first admin token in | That is the token most likely to have been retired. |
| **One that lets the operator's own token in** | `restore unlock` commits its hash over the queriers' port. `restore confirm` does so first if it must, so the documented procedure is still one command. Chosen. |
| Most of the keepers, and never one | Stricter against a stale keeper, but a fleet with two relays and one down would need an operator at every restart. Not chosen: one suffices after 3 s, as before. |

The wait for most keepers used to be in each process, after the word was saved. It now comes before the word, so a querier that ran on waits too.

A keeper's first call does not count. Reading the test of the frozen querier showed that such a call can lie in its socket, with the stamp from before the lost change.

At first the gate was read once, as a request came. A read at a cut-off querier then waited for a majority, got one of rolled-back disks, and was served to a revoked token. So the gate is read again after that wait.

Monitors' events wait too, since a webhook may have been removed after the backup. That delays an alarm for as long as the ledger is locked. The alert on `tallyproof_restore_unfinished` pages meanwhile.

A ledger that has never seen a keepsake locks no token. Otherwise a new fleet whose relay has yet to start, or one whose relays are of `23f36eb5`, would need the command. Its answers are still `incomplete`. `restore confirm` used to put a ledger back in that state, and no longer does.

## Where two worlds give the same bytes

| Case | What is claimed now |
|---|---|
| A querier's memory is resumed, and nothing shows it | The others go on. The disks that have the lost change stay out, say why, and keep it. |
| A rollback loses only answers that no keeper has heard of | They give 404, and their IDs go to no other answer. |
| A change reaches no keeper, and every disk is lost | Its reply said so when it was made, by a header and a warning. |
| A host that no keepsake has does not call | No interval has an upper end until an admin confirms. The command says what that gives up, and the audit log records it. |
| Matches were first heard since the backup | Their hosts are in the interval. For a day, an answer that misses a host has `matches_forgotten`. |

## Directories that were never synced

`lsm-tree` 3.1.10 did not sync the directory of a new blob file, and 3.1.14 does. Reading the rest showed that nothing synced the names of `data_dir` or of the store in it, and that `follow` synced its cursor but not the name of a log that was new since a rotation. No power was cut, and no loss was seen.

## What it costs

Three queriers and three relays on loopback, in a build for tests on four shared cores. Every querier is stopped and started, and the time is until a reader's token works at all three. The releases took turns, five times each.

| Keepers running | `fd6e1ac4` | Now |
|---|--:|--:|
| All three | 1.05 to 1.24 s | 0.74 to 1.18 s |
| One | 4.03 to 4.22 s | 3.56 to 4.27 s |
| None | Only the first admin token | No token, until `restore unlock` or `restore confirm` |

A rolling upgrade from the real `fd6e1ac4`, with every keeper down, locked nothing. Restarting a minority writes nothing. Restarting two of three while the keepers are down now needs the command, where the third used to vouch.

The first change added 608 lines to the ledger and to `fleet/restore`, 148 of them tests of the gate, and deleted 190. It replaced guesses, but it is not smaller than they were.

## Tests that were replaced

| Old | New | Why |
|---|---|---|
| `nor_do_rolled_back_queriers_honour_the_first_admin_token_if_that_was_revoked` | `rolled_back_queriers_let_no_token_vouch_for_them_not_even_the_first_admins` | Fixed, and it checks more. |
| `a_restart_with_the_keepers_down_lets_an_admin_in_and_everyone_once_one_calls` | `a_restart_with_the_keepers_down_lets_in_one_unlocked_token_and_everyone_once_a_keeper_calls` | It required the mechanism that is gone. |
| `a_querier_that_nothing_shows_to_be_resumed_loses_no_change`, `two_queriers_that_nothing_shows_to_be_resumed_deny_no_answer` | `what_queriers_forget_in_a_resumption_that_nothing_shows_stays_on_the_other_disks` | The smaller claim. |
| `so_is_one_that_loses_only_an_answer_that_no_keeper_has_heard_of` | `an_answer_that_an_unnoticed_rollback_lost_is_missing_and_its_id_goes_to_no_other` | The same. |
| `a_revocation_that_no_node_outside_the_ledger_heard_of_outlasts_a_restore` | `a_revocation_that_no_keeper_has_taken_warns_that_a_restore_would_lose_it` | The same. |
| `a_confirmed_restore_allows_for_hosts_that_nothing_records` | `a_confirmed_restore_names_what_it_may_lack_and_takes_back_an_unrecorded_host_that_calls` | The same. |
| `a_keepsake_records_every_host_however_many_have_enrolled` | `a_keepsake_that_has_no_room_for_a_host_does_not_claim_to_reach_back_to_it` | The same. |
| `a_restore_forgets_no_match_that_was_first_heard_since_its_backup` | `an_answer_says_that_a_restore_has_forgotten_the_matches_since_its_backup` | The same. |

`a_store_stays_off_the_relays_that_it_was_moved_from_and_keeps_its_holiday` failed once, when it ran across 03:00. It compared `looked_at`, which is the present quarter of an hour, and now compares the reply's other two fields.

Tests that used the first admin token in a locked ledger now run `restore unlock` first, mostly through `await_unconfirmed`, and assert what they did before.
