# 41. A clock that was briefly ahead turns restarted hosts into clones

**State:** partly fixed

**How it showed.** After the leader's clock had been an hour ahead for one sweep, a dead host was listed as on, and every agent that restarted after a crash was told that it was a clone. Restarting the queriers did not help.

**Cause.** The record of who was last heard moved only forward by the wall clock, so it stuck at the sweep that was dated in the future. Other queriers copied that date from the saved answer.

**Fix.** A querier orders its own sweeps by the monotonic clock, and any of them replaces what it read in saved answers. Waiting agents and silent hosts are judged only by its own sweeps. Dates in the future, in saved answers and in the hosts' states, count as now.

**Test.** Both tests in `crates/protocol/tests/fleet/clocks.rs`.

**Cost.** None.

**Checked.** All three clocks went an hour ahead and came back during a change of leader, and the leader's went an hour behind. Every crashed host came back, and none was called a clone. But a host that had started while the clocks were ahead was still listed as on after it died, because its notice was later than every sweep. Such a date is now ignored, and `a_host_that_started_while_the_clocks_were_ahead_is_not_listed_as_on_once_it_is_dead` in `crates/tallyproof/tests/fleet/restore.rs` failed before that.
`a_dead_host_is_not_listed_as_on_while_the_clocks_are_behind` there is expected to fail.

**Still open.** While the leader's clock is behind the time at which a host last started, the list of hosts can show that host as on after it has died. Answers still list it as unheard.
