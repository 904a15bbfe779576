# 68. A parent amplifies a flood, and an agent answers an old sweep or forgets an open one

**State:** fixed by [a key for each run](../runs.md). A later run has another keystream and takes no earlier request for a witness, so its answer to an old sweep shows nothing. The rest of this entry is from before that.

**How it showed.** It was found by reading, and the tests below then showed all three.

**Cause.** Only a route's last relay could check an order. An agent remembered only the last 32 runs of the queriers, in a file that it never synced. It made room for a sweep by dropping one from the run that had most open, which could be the present run.

**Fix.** An order over three relays has a pass, a MAC for the middle one. The signed sweep says so, so a top relay cannot claim that there are none. One of 0.2.0 is sent each pass as an order of its own, so it gains nothing by claiming to be old either.
An agent remembers every run, and a reply waits until that record is synced. Numbering the runs was rejected: a restored querier, or one whose clock had been ahead, would have had its honest sweeps refused. So was reserving numbers ahead on the disk, which refuses a querier's next sweeps after a power cut.
A sweep is dropped early only once 16 later ones of its own run are open.

**Test.** `a_relay_passes_on_no_order_that_its_parent_invented`, `a_pass_is_good_for_no_other_order`, `an_agent_never_answers_an_old_sweep_again_however_many_runs_have_followed` and `old_sweeps_of_many_runs_do_not_make_an_agent_forget_one_that_is_open` in `crates/protocol/tests/fleet/path_attacks.rs`. `orders_get_through_top_relays_of_a_release_that_knows_no_passes` in `releases.rs`. `a_reply_waits_until_its_sweep_would_outlast_a_power_cut_but_not_for_a_slow_disk` and `a_reply_leaves_even_if_the_disk_hangs_or_refuses_every_write` in `crates/agent/src/guard.rs`. `an_agent_that_has_lost_its_disk_never_answers_an_old_sweep_again` in `path_attacks.rs` is expected to fail.

**Cost.** With three layers, 8 bytes for each order down to the middle relay, and 2 for each sweep. One byte for each datagram of orders, and each pong. The version stays 4. On each host, one sync for each sweep, which delays the reply by up to 25 ms, and 32 bytes for each start of a querier. Release 0.2.0 takes the new file for empty. An agent that cannot write used to fall silent. It now answers, so a restart forgets those sweeps.

**Why no fix is possible.** That holds only in part. An agent whose disk has no record of a sweep is in the same state whether it answered it or never got it, and it must answer in the second case. A querier could name the present sweep when the agent starts, which would narrow this to hosts whose HTTPS is blocked. That was not built. A fresh nonce in every receipt would hide the second verdict, but takes 64 bits where a verdict takes two.
A sweep from before passes looks like one from a querier that has yet to be upgraded. A relay that has missed it passes on invented orders for its 6 s, once, until the fleet key is rotated.

**Checked.** Somebody else made a real agent's writes and syncs slow, hang and fail. Slow or failing syncs cost nothing, but a write that hung or failed took the host out of the count. Now none does. One damaged byte in the file could refuse the rest of a run, so each run's part has a check. Relays whose record could not be written went on, and a killed one reads it back. Passes held through a key rotation. Only a querier's start adds a run, so a year of daily restarts of five queriers takes 58 kB. The tests of a middle relay's quotas now carry passes, and fail without those quotas. A second check found that a sweep answered during a slow write was not written until the next reply, so a restart forgot it although the disk worked. It now follows that write (`a_sweep_that_is_answered_during_a_slow_write_is_written_after_it`), and every count was still whole under the same faults. A third found that [other writes](new-a-hung-disk-stalls-a-relay.md) could still stall a relay or an agent.

**Still open.** A relay can get a second verdict on an old sweep, and so learn whether it has changed, from an agent that has no record of it: after a lost or rolled-back disk, a restart with a failing or stalled one, a power cut during a slow sync, or going back to 0.2.0. No count changes.
