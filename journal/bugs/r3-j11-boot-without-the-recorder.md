# A boot without the recorder left no gap in `seen`

**State:** partly fixed

**Found by** a model reading the documents.

**How it shows.** `seen` said no about a whole boot that lay between two clean ones.

**Cause.** The recorder knows only of its own starts and stops.

**Fix.** The agent notes a start at which the record has nothing of the present boot, and periods that reach back to that boot have a gap. Early boot, a boot with neither program, and a clock that is never set right still leave no trace.

**Cost.** `boots.json` in `data_dir`. The machine's services wait for the recorder's first write, about 0.25 s.

**Test.** `a_boot_in_which_only_the_agent_ran_is_a_gap`, in `crates/facts/tests/missed_boot.rs`.
