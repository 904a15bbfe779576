# A change that was held up in a read undid a later one

**State:** fixed

**Found by** a model that tried to break [an earlier fix](r3-new-command-held-up-before-its-id.md).

**How it showed.** `store move` with no `--to` waited on a frozen querier for spare relays, and then undid a later move. The console did the same with any change whose request for an ID was held up.

**Cause.** Each command had to say when its change began, and one said so after its read. The console never gave its age.

**Fix.** The client that every command gets dates its first change from its own making, so no read can come before that. Taking the ID there would cost every command a sync with the leader, also those that only read. The console gives its age as the command line does.

**Test.** `so_does_one_that_was_held_up_in_what_it_reads_first` in `crates/tallyproof/tests/fleet/lost_requests.rs`, and `a change whose request for an ID is held up gives way to a later one` in `crates/tallyproof/tests/console/unsaid.test.js`.

**Cost.** A command that takes over 5 s to read its file is refused if the same thing is changed meanwhile. In the console, a delay of under 3 s counts as none.
