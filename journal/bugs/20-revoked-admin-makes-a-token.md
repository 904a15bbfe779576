# 20. A revoked admin makes a new admin token

**State:** fixed

**How it showed.** A revoked token made a new admin token through a querier that got no appends, and through one that had reopened an old or empty store.

**Cause.** A token was checked against the querier's own copy, and the change was sent on without that check. And a querier counted as caught up for good, once it had been.

**Fix.** Checking a token sets a condition on its request: the token's or session's row must be as it was read. The ledger adds that to every change that the request makes, so no route has to remember it. After a store is reopened, its tables are not read, and no caller is let in, until it has caught up.

**Test.** `a_revoked_token_changes_nothing_through_a_querier_that_lags` in `crates/tallyproof/tests/fleet/access.rs`, and `tables_are_not_read_from_a_reopened_disk_until_it_has_caught_up` in `crates/ledger/tests/cluster/tables.rs`.

**Cost.** A change that races with a rotation of its caller's token gets 503, and succeeds when repeated. A querier whose disk is out of service now also refuses hosts and relays, which turn to another. As before, a querier that is cut off still reads and asks for a token that it last knew as valid.

**Checked.** A revoked admin tried 18 kinds of change through a querier that got no appends, and none reached the audit log. Its question was still answered and saved just after the cut began, and refused 12 s later.
