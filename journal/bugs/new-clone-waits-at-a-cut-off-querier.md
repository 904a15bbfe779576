# A clone waits at a querier that is cut off

**State:** partly fixed

**How it showed.** In a fault run, a matching clone on other hardware started while two of five queriers were cut off from the rest. 3.0 s later a saved answer was a `verified` 0, with the interval [0, 0]. The clone's report failed after 8.4 s, by when the majority was gone.

**Cause.** Such a clone sends nothing to the relays, so only its report puts its host in doubt. It tried the queriers in turn. One that is cut off waits 2 s for the ledger before it refuses, and one that is frozen takes 3 s or more to give up on. The 8.4 s fit two that were cut off, one that was frozen and two that were starting.

**Fix.** Until one of its reports has been noted, a clone gives each querier half a second, and then calls the next as well (`Client::post_urgently`). Renewals still go in turn. So do notices, since every agent gives those, and slow queriers would get several times as many.

**Test.** `a_clone_reports_to_the_next_querier_while_the_first_keeps_it_waiting` in `crates/tallyproof/tests/fleet/clones.rs`. `the_match_of_a_copy_on_other_hardware_that_reaches_no_querier_is_not_missed` is expected to fail. The fault run then kept that promise, though the clone probably called a sound querier first.
In it, a querier that was cut off gave seven unsaved answers that missed the clone, each with its warning that it was out of touch. It knows no more than the queriers of the second test do, and has no test of its own.

**Cost.** On a slow link a clone's first report can go to several queriers, and be in the audit log more than once.

**Why no fix is possible.** Until a report arrives, the leader receives exactly what it would if the copy were switched off, and there the right answer is "no". That argument does not cover the waits before it arrives, which are a trade against load.

**Checked.** The first test above passes, and the reproductions of the clock that was ahead and of the new leader that forgets a clone show neither bug. The rest was read, not run. Duplicates write the same row, and every thread is joined. A 429 or 401 still stops further calls, as in `post`, but a success from any call already made wins. The limit on changes does not refuse a report. The new code uses only portable parts of `std`. Two costs remain. As before, a clone that stops waits only a second for a report in flight, so a late one can follow the withdrawal, and keep a healthy host in doubt for ten minutes or until it is dismissed. And while queriers are slow, each clone not yet noted can hold a connection to every querier, so many copies of one image multiply their load, and use up their key's allowance of changes sooner, which withdrawals need. That load was not measured.

**Still open.** The match of a copy of a disk on other hardware is missed until its report has been saved, which takes half a second longer for each cut-off or frozen querier that it tries first, and cannot happen without a majority. A querier that is cut off misses it even then, and can give a `verified` 0 that is not saved, with a warning to ask another. An exact copy still tries the queriers in turn, and can wait seconds at each of those.
