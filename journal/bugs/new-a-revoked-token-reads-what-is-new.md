# A revoked token reads and asks at a querier that has caught up

**State:** fixed

**How it showed.** A querier was paused, an admin's token was revoked, and the querier was resumed with a request of that token's waiting. Six times of six it served the request: the audit log up to that moment, with no mark, or a question that was saved under the token's name.

**Cause.** The token was checked against the querier's old copy, and the querier then caught up in order to serve it. Bug 20 had put a condition on changes alone.

**Fix.** One layer checks the token again before the reply to any read or question leaves. A question has a sync beside its sweep, and its token is checked again before it is saved. An answer that is read from the leader is followed by a sync. A webhook's test checks again after its sync.

**Test.** `a_revoked_token_learns_nothing_new_from_a_querier_that_catches_up_during_its_request`, `a_revoked_token_reads_no_new_answer_through_a_querier_that_resumes` and `a_revoked_token_calls_no_webhook_through_a_querier_that_resumes` in `crates/tallyproof/tests/fleet/access.rs`.

**Cost.** Questions share one sync at a time. A querier that lags holds an answer for it until half the question's time has gone. A read from the leader waits for its sync, or [is refused](new-a-slow-querier-shows-a-new-answer-to-a-revoked-token.md). A token that expires during its request gets 401. As the threat model says, a querier that stays cut off still reads and asks for a token that it last knew as valid.

**Checked.** Somebody else read a new answer's evidence with a revoked token, since a resumed querier fetched it from the leader without catching up. By reading, a question was also saved if its sync came last or its client hung up, and every question of a burst made a call of its own to the leader. All three are mended above. A third person read the mends: a question shares only a sync that began after it arrived, and no wait passes its deadline. A querier that has not caught up by half the question's time, or by the end of the sweep, goes by its old copy, like one that is cut off.
