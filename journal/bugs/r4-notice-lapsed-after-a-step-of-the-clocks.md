# A notice lapsed at once, just after all the clocks had stepped forward

**State:** fixed

**Found by** a full run of the tests, in which `a_store_that_is_over_a_fifth_of_the_fleet_may_not_open_as_late` failed by chance.

**How it showed.** The queriers' clocks went on by a week, a host gave notice of switching off, and every answer was `suspect` with that host unheard.

**Cause,** from the logs and by reading. Since a fix to hunts, notices are dated by the middle one of the clocks. The others' readings are up to a second or so old, so the notice was dated a week back. It lapses by each querier's own clock.

**Fix.** A notice has the later of the two times. A later date only makes a hunt wait longer for that host.

**Test.** That one meets it only by chance. `a_notice_does_not_lapse_at_once_at_a_querier_whose_clock_has_stepped_forward`, in `crates/tallyproof/tests/fleet/restore.rs`, keeps the other clocks behind.

**Cost.** A fast clock delays a hunt by as much.
