# A repeat with no change ID undoes somebody's later change

**State:** partly fixed

**Found by.** It was a known issue, which [an earlier decision](../callers-say-what-they-mean.md) had accepted.

**How it showed.** A script set a named question, an admin reworded it, and the script's retry put the old wording back. Both were told that they had succeeded.

**Cause.** A repeat has the same bytes as a new request, and nothing remembered the first.

**Fix.** Beside each subject's row, the ledger keeps digests of the last two minutes' requests with no ID. One that comes again gets a 409 if the subject's last change was somebody else's, and a different request. The check is made where every change is committed, so a poll that changes nothing is never refused.

| Option | |
|---|---|
| Require an ID or a revision for destructive requests | It breaks every plain script, although nearly none of them is ever repeated over a later change. |
| Give the repeat the first reply, and do nothing | A change that was meant would then be lost in silence. |
| Refuse any request that comes again | It breaks a script that turns something off and on. |
| **Refuse it only over somebody else's change** | Chosen, and the only one built. |

**Test.** `a_repeat_with_no_id_undoes_no_later_change`, which was expected to fail, and `a_repeat_with_no_id_is_refused_only_if_it_would_undo_another_tokens_change`, in `crates/tallyproof/tests/fleet/changes.rs`.

**Cost.** A script that means to undo somebody's change, with the request that it sent under two minutes before, needs an ID or must wait. Each change reads one more row for each subject, and one with no ID writes it.

**Still open.** A request that arrives for the first time, late, cannot be told from a new one. Nor can a repeat over the same token's own request with no ID, or one after two minutes. `a_request_with_no_id_that_first_arrives_late_undoes_no_later_change` is expected to fail.
