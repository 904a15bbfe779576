# Calls that were owed were dropped within their day

- **Found by:** a model testing the clients, from reading.
- **How it showed:** a monitor with an event at every check, and a receiver that was down, lost all but its last 1,440 events. That can be 24 minutes.
- **Cause:** owed events were pruned by number alone.
- **Fix:** one goes only once it is also a day old. The leader's look at the outbox skips over each monitor's rows, so that it does not grow with them.
- **Test:** `an_owed_call_is_kept_for_its_day_however_many_events_follow`.
- **Cost:** a dead receiver can keep a day's events in the ledger.
