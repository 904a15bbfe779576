# Relays can hide the matches of an answer that was lost with its sweeper

**State:** fixed

**Found by** a model restoring [a test that had been cut down](../loosened-checks.md) from three moments of a takeover to one.

**How it showed.** On virtual time only. Eight hosts testify, the sweeper makes its answer, and is lost before that is saved. The caller does not ask again with its key. Relays then hide the eight from a new question, which is `verified` and not `suspect`. They are listed as unheard, and the path with no relay must be blocked too.

**Cause.** A successor resumes an answered sweep only if somebody claims its answer, and otherwise leaves it to the ledger to teach it those matches. This answer never got there.

**Fix.** The copy that says a sweep is answered also has what the sweeper remembers of its questions' matches, and a successor takes that in as it takes over. Resuming every answered sweep instead would have added up to five seconds of sweeps to each takeover.

**Cost.** Usually under 4 kB more for each question that is copied.

**Test.** `matches_of_an_answer_that_was_lost_unsaved_cannot_be_hidden_from_a_new_question` in `crates/protocol/tests/fleet/takeover/doubts.rs`. It was not run on real sockets, where the loss must fall between an answer and its saving.
