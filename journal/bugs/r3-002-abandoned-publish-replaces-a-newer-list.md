# An abandoned publish replaces a newer list

**State:** fixed.

**Found by** a model testing the clients.

**How it showed.** `list publish` gave up on a frozen querier, and succeeded at the next. A second version was published. The first querier woke, and published the old entries as a third.

**Cause.** Nothing told a repeat, or a delayed request, from a new command. That held for every route. A file's lists were also published one by one, so a failure left some of them old.

**Fix.** A client first gets an ID, which holds the ledger's revision. Each change also writes a row for its subject, such as the list, and one under an ID commits only if that row is no newer than the ID. A request that changes nothing writes the row too, since its caller was told that things stand so.
A command that is refused within 5 s, at its first querier, gets a new ID, since the two only ran at the same time. Any other stops and says so: a model testing this fix found that a command which always went on could still undo a later one. One layer does this for all routes (`crates/tables/src/once/`). A file's lists go in one change.

A deadline in the request would trust the client's clock, and would not order two commands within it. Expecting the rows that a change writes would miss deletions, which leave no row.

**Test.** `an_upload_that_was_given_up_does_not_replace_a_later_version_when_it_arrives` in `crates/tallyproof/tests/fleet/lost_requests.rs`. In `changes.rs`, one test repeats and delays a request at every route, and fails for a route that it does not know.

**Cost.** A change takes one more round trip to a querier, and two more syncs with the leader. One that changes nothing, or is refused, now makes a commit. Callers who change one subject at once take turns. There are two new tables, which earlier releases ignore.

**What is left.** A request with no ID can still land late, since it has the same bytes as a new one: `a_repeat_with_no_id_undoes_no_later_change_either` is expected to fail. `list publish` and `list withdraw` need upgraded queriers.

**Since then,** [a later rule](../callers-say-what-they-mean.md) has narrowed what was left, and replaced those tests.
