# A match that dies before it testifies makes later answers `suspect`

**State:** fixed where the direct path is open

**Found by** a model tracing [a test that failed by chance](r3-tests-that-fail-by-chance.md).

**How it showed.** One of two matches died between its receipt and its witness. Every later answer to that question was `suspect`, for up to a day. Had it died a moment later, they would have been `verified`, with the host listed.

**Cause.** The silence of a match whose witness was withheld always counted as hiding. That rule is older than the direct path, which can now show that no relay is the cause.

**Fix.** Once such a host has had its tries on that path, and a neighbour has answered there, its silence counts like any other match's. Each sweeper finds that out for itself, so nothing more is saved.

**Cost.** A flood of that path [that lets one reply through](a-flood-that-lets-one-reply-through.md) can now clear such a host too. It stays listed, and in the interval.

**Test.** `a_match_that_dies_before_it_testifies_spoils_no_later_answer_where_the_direct_path_is_open` and the next in `crates/protocol/tests/fleet/remembering.rs`. Its twin with the path blocked is still expected to fail, since a dead host and a hidden one then send the same.
