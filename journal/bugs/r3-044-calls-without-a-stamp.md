# A host that is just back takes direct requests for replays

**State:** fixed

**Found by** a model following suspected losses.

**How it showed.** For 6 s in every 65.5 s, a hidden host that had been down was left out of the first answer after its return.

**Cause.** Its call had the stamp 0, so the requests that followed, with the clock's low 16 bits, could seem older.

**Fix.** Calls and canaries are stamped by the one function that stamps every request.

**Test.** `a_hidden_host_that_is_just_back_is_counted_at_any_time_of_the_clock` in `crates/protocol/tests/fleet/direct_faults.rs`.

**Cost.** None.
