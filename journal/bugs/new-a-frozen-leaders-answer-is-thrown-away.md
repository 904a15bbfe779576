# A question is refused although its leader only froze for a moment with the answer in hand

**State:** partly fixed

**How it showed.** In an audit a store went dark, and two leaders in turn froze for under a second. Two questions got 503 after 3.1 and 3.5 s. The second leader gave other callers their answers a moment later.

**Cause.** An answer about an outage takes 1.4 s, and then waits for a trial. The leader froze with it, another was elected, and the forwarding querier gave up its call. Under a second was left, so it refused at once.

**Fix.** A call to a leader that is found silent 2 s or more into it stays open while the next leader is asked. Its answer is taken if the question would otherwise be refused, and if it is `verified` or was ready before the freeze. A leader that was frozen in mid-sweep until its time was up gives no `suspect` answer, even to its own callers.
Merely waiting for the old leader when it was too late to ask again still left those refused that were asked again and ran out of time.

**Test.** `a_patient_call_tells_of_and_outlasts_a_freeze_that_deposes_the_leader` in `crates/ledger/tests/cluster/calls.rs`, and `the_answer_of_a_leader_that_froze_stands_in_for_a_refusal_unless_it_was_cut_short` in `crates/asking/src/sweeper.rs`. `a_question_is_answered_even_if_its_leader_is_lost_for_good_late_in_an_outage` beside it shows what is left, as do `a_querier_that_keeps_freezing_for_a_second_while_hosts_are_down_refuses_nothing_as_overload` and `and_says_so_after_a_freeze_of_one_second` in `crates/protocol/tests/fleet/batching.rs`. `a_leader_that_froze_in_mid_sweep_blames_no_host_for_that` and `an_answer_says_whether_its_querier_was_frozen_until_the_time_was_up`, in the same two files, cover the check's fixes. So does `it_does_so_even_if_the_next_leader_falls_silent_too` in `sweeper.rs`.
With real processes, a dark store and a leader that froze for 0.8 s after 1.5 s, 64 of 80 questions were refused before, and 48 are now. Taking any answer of that leader left only 5, but was unsafe.
Even that gained nothing where one leader after another freezes. An audit that played that eleven times beside a dark store broke the promise for 33 of 625 questions before, and for 39 of 603 after, on a busy machine. Six of the 39 got 429, all in one play. A shorter run of the same seed broke it for 15 of 472, with no 429.

**Cost.** If the leader stays silent, such a refusal comes after 4.5 s, which is up to 1.5 s later. An answer that comes at the last moment has 0.15 s to be saved.

**Why no fix is possible.** This holds for a leader that stays away, and not for all of those questions. Hosts are given up only after 1.33 s of silence and a round trip, since a link can be out for that long. A leader is given up after 0.6 s. So one that is lost for good over 2 s into a question's 4 s leaves too little time to tell hosts that are down from hosts that are late.

**Checked.** The first fix took any answer of such a leader. In a healthy fleet whose sweeps take 2.6 s, with a leader frozen from 1.5 to 3.9 s, 10 of 12 forwarded questions got a saved `suspect` answer that listed every match as withheld. They had been refused before. A question put to the leader itself had always got such an answer. Both are now refused.
Open calls end with their question, so they cannot pile up. The 429s all came within two seconds of a freeze of about a second, which is too short for a querier to know as its own. The protocol alone then refuses in the same way, in virtual time and with no forwarding, so they do not need the open calls. Of the two late failures of `tallyproof ask`, one was such a 429, and the other met two freezes.
A second check kept those fixes. Both of their tests fail with the essential lines undone, and the two tests that were adapted are as strict. With half of the fleet dark, all 50 questions were `suspect` and none was refused, in bursts and after pauses. An open sweep ticks whatever relays send or withhold, so only a stall of the querier's own thread counts as a freeze, and only for the sweeps that were open. Over five timings of the freeze, no question that was put to the frozen leader itself was `suspect`.
But 6 of 112 forwarded questions were. Where that was traced, the next leader had just over half of the time, for a sweep that needs 2.1 s. That is older than these fixes. Refusing every second try that runs out of time would also refuse true reports of outages, and was not tried. `a_new_leader_with_just_over_half_of_the_time_blames_no_host_of_a_far_fleet` in `batching.rs` shows the sweep's part in it.

**Still open.** While a store is down, a question can be refused with 503 if its leader is lost with under two seconds of its time left, unless that had the answer ready and comes back in time. If one leader after another freezes during such an outage, some questions are refused with 503, or are `incomplete`. A leader that has just been frozen for about a second can refuse questions with 429, although the load is light. One that is frozen for less than 1.33 s in a sweep can still give a `suspect` answer to a question that then runs out of time. So can a new leader that is left just over half of a question's time, in a fleet whose sweeps take about two seconds or more.

**Since [takeover](../takeover.md),** the successor resumes the sweep, so an outage is reported however late its sweeper is lost. `an_outage_is_reported_by_a_successor_that_resumed_the_sweep_late` in `crates/protocol/src/forwarding/tests.rs` has replaced the expected failure. A question can still be refused if the sweeper and its successor are lost together. The audit's scene of one freeze after another has not been played again.
