# 12. A querier that was cut off or paused saves answers from an old registry

**State:** fixed

**How it showed.** Two matching hosts enrolled while a querier was cut off. The cut healed while it waited to save, and it saved a `verified` 0 that neither counted nor listed them. A paused querier that woke and took the lead did the same for 2 s.

**Cause.** A querier swept with whatever it had in force, and nothing compared that with the ledger. It also gave every version 3 s of grace from when it heard of it, however old the version was.

**Fix.** `asking/standing.rs`. Only a leader that has caught up in its present term gives grace, and a sync beside each sweep shows that the term still runs. A new leader first puts the newest version in force. Any other querier that sweeps catches up meanwhile, and asks again if its registry was old. If it cannot, its answer has a warning, is not saved, and moves no monitor. A lease on the clock was considered, but a paused virtual machine's clock stops with it.

**Test.** `a_querier_that_missed_an_enrolment_saves_no_answer_without_that_host` in `crates/tallyproof/tests/fleet/out_of_touch.rs`.

**Cost.** One round trip to a majority for each question, beside its sweep. If the lead changes within 3 s of an enrolment, that host may be listed as unheard in the next answer.

**Checked.** Six callers asked at all three queriers through four rounds. In each, the leader was paused or killed, one host was revoked and another enrolled, and the old leader came back just as the new one was paused. None of the 232 saved answers left out the new host or counted the revoked one.
