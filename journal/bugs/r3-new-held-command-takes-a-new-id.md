# A command that was held up takes a new ID, and undoes a later change

**State:** fixed

**Found by** a model testing changes under faults.

**How it showed.** `settings` got a 202, and was paused for 12 s. It then undid a setting that had been confirmed meanwhile. Also, a creation that was given up landed after a deletion that had given 404.

**Cause.** The time in which two changes pass for simultaneous began anew with every poll. And only a success marked its subject as changed.

**Fix.** That time is kept with the ID, and one gap of 5 s between replies ends it. A 404 under an ID marks its subject too.

**Test.** `a_change_that_is_held_up_between_two_requests_takes_no_new_id` and `deleting_what_is_not_there_settles_a_creation_that_was_given_up` in `crates/tallyproof/tests/fleet/changes.rs`. The test of every route there has lost an exception.

**Cost.** A deletion that finds nothing now makes a commit. A command that is paused for 5 s may have to be given again.
