# Old osquery queries kept their places for good

**State:** fixed

**Found by** a model testing monitors and logs.

**How it showed.** After a pack of 130 queries was renamed, the last of its new names stayed missing, even in a new epoch. At `9816bd34` a restart had cured that.

**Cause.** Tables are now saved, and none was ever dropped, so the 256 places stayed full.

**Fix.** The query that logged longest ago makes room, if its next run would have all its rows anyway: a snapshot query, or one of an earlier epoch.

**Test.** `the_queries_of_an_earlier_schedule_make_room_and_are_not_denied`, in `crates/facts/tests/log_faults.rs`.

**Cost.** The dropped query may still be scheduled, so `has` fails for unknown names until the next epoch. A schedule of over 256 lacks the queries that ran longest ago, where it lacked the newest.

**Checked.** Another model found that a new epoch ended that gap, so a dropped snapshot was denied until it ran again. The gap now outlasts an epoch that comes within `max_age_s` of such a snapshot: `a_snapshot_that_got_no_room_is_not_denied_in_a_new_epoch_until_it_would_be_too_old`. A dropped query that runs less often than `max_age_s` can still be denied until its next run.
It also found that dead differential queries could push live snapshot queries out for good. Each kind now has 256 places of its own, which doubles the bound on memory: `differential_queries_take_no_snapshot_querys_room`. Dead differential queries still keep new ones of their kind out until the next epoch, since they look like quiet ones.
