# 32. A querier that is cut off shows old state as current

**State:** fixed

**How it showed.** With the first querier cut off, a firing monitor read `ok`, lists lacked what was new, and `ask --named` asked an old wording and found no match. Nothing warned.

**Cause.** A listing ignored a failure to catch up with the ledger, some routes never tried, and both clients took any 200.

**Fix.** Every GET with a token catches up in one place. If that fails, or the leader cannot give its view of the fleet, one layer adds the header `tallyproof-out-of-date`. Both clients then try the other queriers, and use a marked reply last, with a warning. `ask --named` then also prints the wording. A 503 would have left nothing to read without a majority. `monitor test` does refuse then, since it could call an earlier webhook.

**Test.** `old_state_is_passed_over_for_current_state_and_otherwise_has_a_warning` in `crates/lab/tests/interface/staleness.rs`, and the last two tests in `crates/tallyproof/tests/console/misread.test.js`.

**Cost.** A new header. A few more routes take a round trip to the leader. Without a majority a listing takes 0.3 s for each running querier and 3 s for each frozen one, and `monitor test` is refused.

**Checked.** With the majority paused during the look-up and back for the question, `ask --named` still gave a saved "no" to an old wording, and exited with 0, and `watch --named` kept the wording for good. Now a saved answer makes both look the wording up again. They ask again if it has changed, and refuse if it cannot be confirmed in time. `the_answer_to_an_old_wording_is_not_passed_off_as_that_of_the_named_question` in `crates/lab/tests/interface/staleness.rs` failed before.
