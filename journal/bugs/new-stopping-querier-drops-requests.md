# A querier that is told to stop drops the requests that it has yet to read

**State:** fixed

**How it showed.** In one audit, a question that was sent 70 ms before SIGTERM got no reply: the connection was closed. That breaks promise D41.

**Cause.** The querier finished only the requests that it had begun to read. It closed at once the connections that were still shaking hands, or that the kernel had yet to pass on. A busy machine has some of those at any time.

**Fix.** It first takes the kernel's connections. A new connection then has 2 s to send its request, and one that has been used has 0.2 s.

**Test.** `a_caller_that_connected_before_a_querier_was_told_to_stop_is_served` in `crates/tallyproof/tests/fleet/strangers.rs` shows the grace. `a_connection_that_is_still_in_the_kernels_queue_at_the_stop_is_not_reset` in `crates/querier/src/http/server.rs` fails unless the kernel's connections are taken.

**Cost.** Stopping takes 0.2 s longer while any connection is open, and 2.2 s if one has never been used.

**Checked.** Somebody else stopped a querier nine times under eight busy callers, half of them with a new connection for each question. No request that began before the signal was lost, and 1,508 were answered and saved. Two that were sent afterwards, on old connections, met their close. An unused connection made the stop take 2.3 s.
