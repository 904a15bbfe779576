# 41. A clock that was briefly ahead turns restarted hosts into clones

**State:** fixed

**How it showed.** After the leader's clock had been an hour ahead for one sweep, a dead host was listed as on, and every agent that restarted after a crash was told that it was a clone. While the clocks were behind, a dead host was listed as on too. By reading, it would also have passed for cut off.

**Cause.** Sweeps, notices and check-ins were put in order by their dates.

**Fix.** A querier orders its own sweeps by the monotonic clock, and judges waiting agents and silent hosts only by those. The leader tells the others which notices reached it after its latest sweep began, so no date decides whether a host is on. Dates are used only until the leader has swept, and the list then says that it is not current. A querier whose clock is set back moves its check-ins back with it. Ignoring dates in the future was tried first, and did not help within a minute of the present.

**Test.** Both tests in `crates/protocol/tests/fleet/clocks.rs`, `a_dead_host_is_not_listed_as_on_while_the_clocks_are_behind` and `a_host_that_started_while_the_clocks_were_ahead_is_not_listed_as_on_once_it_is_dead` in `crates/tallyproof/tests/fleet/restore.rs`, and `a_host_that_dies_after_the_clock_is_set_back_is_not_taken_to_be_cut_off` in `crates/presence/tests/states.rs`.

**Cost.** The leader goes through its notices once for each request about hosts' states.

**Checked.** The test of check-ins fails when they are not moved back. A new querier still lists a host's state at once under a leader of the last release, by the dates. Nothing was found.
