# A monitor recovers on no's to an older list

**State:** fixed

**Found by** a model following up a design review.

**How it showed.** A store said no and closed, the next version matched its hosts, and `monitor.recovered` was sent.

**Cause.** Only `monitor set` dropped the no's.

**Fix.** Each check compares its versions with the last answer's, and drops earlier no's, late ones too. After a day of clearing they are kept, and the event says so, or a busy feed could never recover.

**Test.** `a_no_to_an_earlier_version_of_a_list_ends_no_alarm` in `crates/lab/tests/interface/rewording.rs`.

**Cost.** With a feed that changes more often than all stores are heard, recovery takes over a day.

**What is left.** After that day, a no to an earlier version counts. `even_after_a_day_no_alarm_ends_on_a_no_to_an_earlier_version` in `crates/monitors/src/histories.rs` is expected to fail.
