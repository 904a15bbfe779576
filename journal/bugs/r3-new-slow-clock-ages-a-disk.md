# A leader's slow clock makes a host's own disk look older

**State:** fixed

**Found by** a model testing counts. `9816bd34` did not have this bug.

**How it showed.** With the leader's clock ten minutes slow, a virtual machine that restarted on its own disk was listed as `older_disk` until an admin dismissed that.

**Cause.** An agent dates its disk by the last sweep, which the leader dated by its own clock. The date in the ledger goes back only if most clocks do.

**Fix.** A sweep's date is never earlier than the time by most queriers' clocks, which the sweeper reads before each question.

**Test.** `a_guest_that_restarts_on_its_own_disk_is_believed_although_the_leaders_clock_is_slow` in `crates/tallyproof/tests/fleet/virtual_machines.rs`.

**Cost.** One more message to the protocol's thread for each question.
