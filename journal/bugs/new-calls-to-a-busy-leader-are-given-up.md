# Calls to a busy leader are given up while it is replying to them

**State:** fixed

**How it showed.** `saves_go_on_while_two_hundred_calls_run_...` failed now and then with "it is no longer heard". With six copies on two cores it failed 17 times in 30.

**Cause.** Writing 200 replies of a megabyte held up the leader's heartbeats, so another querier was elected. A call then failed after 200 ms of silence on its own connection, although its reply was only waiting behind the others. A question would have been swept for twice, or refused.

**Fix.** A call goes on while any call has heard from that leader in the last 450 ms. That alone left 2 failures in 18, so a caller now also reads what has arrived before it decides. The same test then passed 36 times in 36, and is unchanged.

**Test.** `a_call_that_waits_its_turn_outlasts_an_election_while_other_calls_are_heard` in `crates/ledger/tests/cluster/calls.rs`.

**Cost.** A call to a frozen leader fails 10 ms later. If that leader had just handed over, the call now lasts until 450 ms after its last word.

**Checked.** Somebody else opened five slow calls, and cut the leader off from all, from the caller alone, and from all just after a handover. Each call failed within 0.54 s. With the leader cut off from all but the caller, each got its reply. The test fails with the wait taken out.
