# A leader's wrong clock changes the age of a disk

**State:** fixed

**Found by** two models, testing counts and the core. `9816bd34` had only the second case.

**How it showed.** With the leader's clock ten minutes slow, a virtual machine that restarted on its own disk was listed as `older_disk` until an admin dismissed that. And a copy that was made while that clock was an hour fast never counted as older, so it gave a certain 0.

**Cause.** An agent dates its disk by the last sweep, which the leader dated by its own clock.

**Fix.** A sweep is dated by the middle one of the queriers' clocks, which the sweeper reads before each question.

**Test.** `a_guest_that_restarts_on_its_own_disk_is_believed_although_the_leaders_clock_is_slow` and `a_copy_that_was_made_while_the_leaders_clock_was_fast_is_older_all_the_same`, in `crates/tallyproof/tests/fleet/virtual_machines.rs`.

**Cost.** One more message to the protocol's thread for each question. If a sweep's dates are lost, those from its saved answer are taken to be 10 s earlier, since its time is still the leader's.

**Still open.** A leader that has read only one other clock since it started takes the later of the two. That happens with three queriers, if one has been down for all that time. Nothing shows which of two clocks is wrong, and the earlier is no safer: while dates are set back, a copy from just before looks newer than its original. `one_fast_clock_moves_nothing_even_if_only_two_have_been_read` is expected to fail.

**Since then,** [the handover](../handover.md) has replaced dates on disks. It says what is left of this, and which tests took the place of these. [Nothing expires by one fast clock of two](r4-two-clocks-expire-matches.md) any more.
