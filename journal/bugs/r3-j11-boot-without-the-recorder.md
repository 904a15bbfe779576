# A boot without the recorder left no gap in `seen`

**State:** partly fixed

**Found by** a model reading the documents.

**How it shows.** `seen` said no about a whole boot that lay between two clean ones.

**Cause.** The recorder knows only of its own starts and stops.

**Fix.** The agent notes a start at which the record has nothing of the present boot, and periods that reach back to that boot have a gap. So do those that reach back to a boot with neither program, if `/var/log/wtmp` has it. Early boot, such a boot on a system with no `wtmp`, and a clock that is never set right still leave no trace.

**Cost.** `boots.json` in `data_dir`. The machine's services wait for the recorder's first write, about 0.25 s. A boot with the recorder and no agent is a gap too, if no program was first or last seen in it.

**Test.** `a_boot_in_which_only_the_agent_ran_is_a_gap` and `so_is_one_that_only_the_system_noted`, in `crates/facts/tests/missed_boot.rs`.
