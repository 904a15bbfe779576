# Monitors that claim only what they can show

## The problem

A stress test found 83 of 200 monitors shown as `ok` and `verified` though none of them had been checked. A monitor was also green with a whole store offline, and with a stored question that could only say no.
The cause was one field. `health` started as `verified`, and stood both for what is known now and for what the webhook was last told. The command line and the console each patched it with rules of their own.

Five known issues had another cause: what the webhook knows was tracked by flags, in a file and in the ledger, which a lost disk or a restore drops. Two more ended alarms without proof.

## The rules

1. **What is shown follows from the last check.** One table in `sight::standing` gives `health` and `blind_spot`, and one function gives the words. The command line and the console have no rule left.
2. **The state records what the webhook was told, or that nobody knows.** Whatever differs is sent after two checks. A restore, and a call that was given up, make it unknown. This replaces `owes_health`.
3. **A querier that starts takes back whatever it could have sent.** It applies the rule for sending `stopped` to the copy on its disk, and an empty disk could have sent anything. This replaces `outage.json`.
4. **Only a no to the present list counts.** This deletes `VERSIONS_COUNT_FOR`.
5. **A restore drops every excuse and every no,** and a host is excused for being away only if a monitor has heard it since. This deletes the tracking of excuses that had ended.
6. **A no from a host that is in doubt counts as a failure,** in checks and in late verdicts. Before, only the saved no's were filtered, and the present one was left to the evidence.

## Options

| Question | Option | Why not, or why |
|---|---|---|
| A monitor that was never checked | A fourth `state` | A script that takes any state but `ok` for an alarm would page for each new monitor. `health` was already documented as `stopped` for one that is not being checked. |
| A dark store | `monitor.suspect` | A fleet of 2,100 stores nearly always has one. Every monitor would stay suspect, which masks real trouble and stops every recovery. It lowers `health`, and sends nothing. |
| A faulty stored question | Refuse to ask it | `"sleep" in processes \|\| infected` can still fire. An earlier release made that mistake. |
| Repeating state | On a timer and at each term, for all | The Slack format has no ID to drop repeats by, and old receivers were never told to expect new types. The timer is `--heartbeat`. |
| | Under an old event's ID | Receivers drop it, so it repairs nothing, and it breaks the order of calls. |
| | `resumed` at every start | A rolling restart of five queriers would send each webhook five. By rule 3 a restart of under 30 s sends none, if any monitor is frequent. |
| Heard since a restore | Compare the date of a silence with the restore's | It is a guess from two clocks. |
| | A set for each monitor | A monitor that is made later would know of no host. One shared row serves all. |

## What it costs

- A querier that was down for over 30 s sends one needless `resumed` for each monitor that fell due meanwhile. If every monitor is rare, the newest check is old, and any restart does that.
- A restore sends one `resumed` for each healthy monitor.
- A querier that starts with no majority may call a webhook that has since been removed, for five minutes. It sends only what that webhook was entitled to when the disk was current. Before, it stayed silent after five minutes of downtime.
- A host that was dead before a restore holds up each later alarm with a threshold of 0, until it is excused or revoked.
- After a restore, each check reads one more set, of at most 100 KB at 400,000 hosts.
- An alarm on a feed that changes faster than stores are heard needs a person to end it.

## What stays

A webhook cannot tell "all queriers are down" from "nothing has changed", nor "the querier that said `stopped` died" from "checks are still stopped". A heartbeat tells them apart. Monitors still rest through a short silence.
One audit saw a repeated `monitor.suspect`. The old code repeated it whenever it found no call for the last one, and that path is gone, but the fault was never reproduced.

## Tests that were replaced

| Old | New | Why |
|---|---|---|
| `an_alarm_ends_although_its_list_changes_before_all_hosts_have_been_heard` | `an_alarm_whose_list_keeps_changing_ends_only_once_all_have_said_no_to_one_version` | It required the false recovery. |
| `an_excuse_that_has_not_ended_outlasts_a_restore` | `a_host_that_was_excused_before_a_restore_is_awaited_until_it_is_excused_again` | Only a current keepsake showed that it had not ended. |
| `a_querier_that_was_down_for_long_reports_an_outage_too` | The restart in `a_querier_that_is_cut_off_warns_even_a_daily_monitors_webhook_and_then_calls_it_no_more` | It called a function that is gone. |
| `a_webhook_hears_that_an_outage_is_over_although_its_querier_has_lost_its_notes` | `…although_the_querier_that_told_it_has_lost_its_disk` | It now loses the whole disk. |
| The command line's `a_monitor_is_not_ok_while_its_last_count_may_be_low` | `a_monitor_is_ok_only_while_its_last_check_shows_that` | The rule moved to the querier. |
| `a_question_that_fails_from_the_start_is_never_shown_as_healthy` in `state.rs` | The same in `histories.rs` | It now reads what the API gives. |

`a_frequent_monitor_confirms_that_stores_are_silent…` and `no_answer_confirms_itself…` waited for `health` to fall, as a sign of the second check. They now wait for its event.

## A mistake on the way to P-384

Clients left P-384 out, so webhooks could not reach a server that needs it. My first fix gave them rustls's default groups, and every test passed. But that list has P-384 first, which a querier declines, so every agent's handshake would have taken a second round trip. An unexpected failure under a deliberate mutation showed it. P-384 now comes last.
