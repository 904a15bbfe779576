# A leader that could not be called, or had a slow disk, stayed leader

**State:** fixed

**Found by** two models, testing how hosts are reached, and the core.

**How it showed.** With the leader's TCP port firewalled inbound, the other four refused 92 of 92 questions. With syncs of 0.8 s on its disk, they saved 1 to 6 of 40. Every `/readyz` stayed 200.

**Cause.** Its heartbeats still came, so nobody stood for election, and hearing a leader passed for being ready.

**Fix.** Only that querier can know, so it judges itself, from the pulses that it already gets: `Links::is_a_drag`. It then counts as poorly linked, which already takes the sweeper's role and its readiness, and it passes the lead on. A disk is a drag only if a majority of the others are four times as fast. With a bare majority, a querier that has the longest log and will not stand could have left no leader. Any querier whose syncs with the leader have failed for 5 s is also unready.

Applying all committed entries in one batch was not tried. It would shorten the backlog, but every request would still wait for the slow sync.

**Test.** `a_leader_that_the_others_cannot_call_passes_the_lead_on`, and `a_querier_with_a_slow_disk_steps_back_only_if_the_others_have_a_majority_of_fast_ones`. On the real programs the other four then verified every question, and saved 40 of 40.

**Cost.** A firewall still costs about 5 s. A sweeper whose writes take 0.15 s, which once cost answers, is not caught.
