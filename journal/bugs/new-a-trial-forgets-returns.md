# A new leader takes a host that has just come back for away

**State:** fixed

**How it showed.** `an_away_host_that_checks_in_at_any_querier_is_expected_by_the_very_next_question` failed twice. Both times the logs had a handover to a querier that "hears more".

**Cause.** Until the states are next saved, only the leader knew that an away host had checked in. So it lacked a host that the querier on trial did not even expect. That querier won, and counted the host as away again.

**Fix.** Followers copy the leader's returns twice a second, and before a trial. A trial is also charged with the unheard hosts that checked in after it began.

**Test.** That one, and `a_new_leader_expects_an_away_host_that_checked_in_with_the_last`, in `crates/tallyproof/tests/fleet/presence.rs`.

**Cost.** One more call between queriers. If the leader dies within half a second of the check-in, the host stays away until the states are saved. The interval allows for it.

**Checked.** Somebody else read the fix and ran both tests on two busy cores, and found nothing. A copied return can only make a host expected, and so never hides one.
