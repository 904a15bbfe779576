# The path with no relay outlasts a question that has queued

**State:** fixed in virtual time, and not confirmed at full size.

**Found by** a model measuring the fleet at full size.

**How it showed.** On an honest fleet of 400,000, at 50 questions a minute, the odd answer was `incomplete`. Traces on real sockets showed such a question to have queued for 1.3 s. At its deadline it had its receipts and witnesses, and only the direct path held it up.

**Cause.** The path went by the sweep's times, and not the question's. Its last hosts were asked 1.9 s into the sweep, however little time was left. And replies prolonged the wait until the last moment of the sweep's newest question, which can be after the oldest one's deadline.

**Fix.** A part that is late is asked once its tries only just fit before the earliest open deadline, within the same bound. Replies hold each question until its own last moment. An answer is still `incomplete` if any host has not had its tries.

**Measured.** The first form judged what fits by the relays' round trip. With `--burst-ms 200`, seed 71012 and [the same method](r3-k34-questions-starve-behind-sweeps.md), it verified 15 of 16, as did the code before it. The wait goes by the hosts' own measure, which in that sweep was 0.3 s or more for a tenth of the parts, so the rule now does too. That form has not run at full size.

**Test.** `a_question_with_little_time_left_has_the_missing_hosts_asked_soon_enough` and `a_question_is_not_held_past_its_deadline_for_the_sake_of_a_later_one` in `crates/protocol/tests/fleet/direct_faults.rs`.

**Cost.** In a sweep with a hurried question, some hosts are asked directly that relays would have brought.
