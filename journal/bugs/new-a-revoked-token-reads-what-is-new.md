# A revoked token reads and asks at a querier that has caught up

**State:** fixed

**How it showed.** A querier was paused, an admin's token was revoked, and the querier was resumed with a request of that token's waiting. Six times of six it served the request: the audit log up to that moment, with no mark, or a question that was saved under the token's name.

**Cause.** The token was checked against the querier's old copy, and the querier then caught up in order to serve it. Bug 20 had put a condition on changes alone.

**Fix.** One layer checks the token again before the reply to any read or question leaves. A question also has a sync beside it, and is dropped if that brings a revocation. A webhook's test checks again after its sync.

**Test.** `a_revoked_token_learns_nothing_new_from_a_querier_that_catches_up_during_its_request` in `crates/tallyproof/tests/fleet/access.rs`.

**Cost.** One more sync for each question, for which it does not wait. A token that expires during its request gets 401. As the threat model says, a querier that stays cut off still reads and asks for a token that it last knew as valid.
