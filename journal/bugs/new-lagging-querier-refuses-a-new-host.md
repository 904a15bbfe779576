# A querier that lags calls a new host a stranger

**State:** fixed

**How it showed.** In the audit, a host enrolled while two queriers were paused. One woke and refused its notice, so it started without leave, and failed six questions to which it should have said no.

**Cause.** A querier looked a node up in its own copy of the registry, and took "not there" for "not enrolled".

**Fix.** It first catches up with the leader, and replies 503 if it cannot, as it does for an unknown token. While 256 such requests are waiting, the next get the old reply, so that strangers cannot keep forgotten hosts from asking back in.

**Test.** `a_querier_that_may_be_behind_does_not_call_a_new_host_a_stranger` in `crates/tallyproof/tests/fleet/restore.rs`.

**Cost.** A round trip to the leader for each request by an unknown node.

**Checked.** Somebody else took the second look out, and the test failed. Reading it found nothing more.
