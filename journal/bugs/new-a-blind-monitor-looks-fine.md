# A monitor that gets no answers looks fine to its new webhook, and on the command line

**State:** fixed

**How it showed.** A monitor had stopped. It was given a webhook, which never heard of that, and so could take its silence for good news. `monitor list` said a green `ok` beside the count of a check that was suspect or refused, until a second check agreed, which relays can prevent.

**Cause.** The fix of bug 43 repeated only `firing`. The console looked at the last check, and the command line did not.

**Fix.** `suspect` and `stopped` are sent again while they hold, if the webhook is new or never got them. An alarm that can be neither repeated nor ended also goes to a first webhook. The command line goes by the last check too, and the console no longer says that a monitor without events has had fine answers.

**Test.** `a_monitor_that_gets_no_answers_tells_each_new_webhook_once`, `an_alarm_that_cannot_be_ended_reaches_the_first_webhook` and `a_webhook_hears_that_a_monitor_has_stopped_although_an_earlier_call_was_given_up` in `crates/lab/tests/interface/monitors.rs`, and `a_monitor_is_not_ok_while_its_last_count_may_be_low` in `crates/tallyproof/src/analyst/monitor.rs`.

**Cost.** None.

**Checked.** Somebody else gave a first webhook to a monitor that could not recover, and a new one to a monitor whose call had been given up. Both were told, and these are now tests. The console no longer says of a monitor with no events that its answers were fine, and `misread.test.js` fails if it does.
