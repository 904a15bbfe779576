# 13. Replayed hellos or requests take a host out of the count

**State:** partly fixed

**How it showed.** Three old hellos, sent again from another address or after the agent had restarted, gave a `verified` 2 where 3 hosts matched. So did a flood of one old request on each link. Neither needs a key.

**Cause.** A hello was always the same bytes, and a relay took any copy's address. An agent charged a link's rate limit as soon as the MAC was right, so replays used it up.
The same mistake was in more places. An old welcome passed for the reply to a hello that had been lost. A request that was replayed during its sweep used up the agent's allowance of replies. Old orders used up a restarted relay's limit, and its stores' budgets.

**Fix.** The rules of [Links to agents](../../docs/protocol.md#links-to-agents). A hello changes a link only with a fresh cookie. Only false signatures count against a limit, so no replay does, on any link and from any release. Relays save which sweeps are over, and one that has lost that record serves last, and in turn, the sweeps that no host answers. A sweep carries the ledger's term, and says which of its querier's sweeps have ended. So a relay with no record serves the present ones first, and no recorded reply changes that. The term only orders the work, so a restore refuses no sweep. A restore can lower it, so each publishes a version of the registry, which outranks every term. An agent takes new sweeps by turns, and not in order of arrival. What 0.2.0 sends can add an address to a link, or count it as up, but never takes an address away or puts off a hello.
A counter in the hello would have failed for a restored disk. Charging for each new sweep let those that a host had missed use up its limit. Ignoring hellos of 0.2.0 for two keepalives left an agent that went back to it unheard for 199 s. Having the agent take back a diverted link failed if one datagram was lost. Serving a crowd of sweeps last, alone, made no difference, since repeats got none of the budget. Taking turns, alone, lost to thousands of old orders. A date in place of the term would have let a clock that was once ahead outrank the present.

**Test.** `crates/protocol/tests/fleet/replays.rs`, `crates/tallyproof/tests/fleet/replay.rs`, `crates/agent/src/backlog.rs`, `requests_that_a_host_has_missed_...` in `path_attacks.rs`, and the two `..._under_a_retired_key_...` in `rotation.rs`. `a_hello_replayed_from_elsewhere_diverts_no_path_even_if_it_is_of_an_earlier_release` in `attacks.rs` replaces the test that pinned the old limit. `thousands_of_old_orders_do_not_keep_out_a_new_leaders_first_sweep` and `old_replies_that_are_well_timed_...` fail without the term. `orders_of_a_term_that_a_restore_lost_keep_out_no_sweep_of_the_same_registry` is expected to fail.

**Cost.** An agent that restarts or moves needs one more round trip to each relay, and one that goes back to 0.2.0 about two seconds. A hello grows by up to 20 bytes and a welcome by 11, at their ends, so they still work with 0.2.0. An agent says hello to a relay of 0.2.0 every 10 s. A sweep grows by 3 bytes, or 5 with under three layers. A deposed leader's sweeps get only the budget that its successor's leave. A relay writes a small file, at most once a second. Answers from after a restore need a newly fetched registry to verify. A node still works through the sweeps that it has missed, once each.

**Why no fix is possible.** That holds for two cases. An agent of 0.2.0 that has moved sends the same bytes as a recording of it, and a relay of 0.2.0 checks nothing, so links to those stay open to replays until they are upgraded. And somebody who can overhear a host and send to it during a hello does all that its router does. A leader of 0.2.0 sends no term, so its first sweep looks like any recording of one.

**Checked.** Four checks by others replayed every kind of datagram at every node, and found more ways in: short runs, recorded or well-timed replies, and costly sweeps that an agent had missed. All are fixed, and have tests. Real agents and relays of 0.2.0 beside new ones gave right answers through nineteen steps of restarting, upgrading and going back. A fifth attacked the terms. They are signed, so a relay can only replay one. But a restore could lower the term and leave the registry's version as it was, and recordings then outranked the present. `a_restore_that_loses_no_version_of_the_registry_publishes_one_too` shows the mend. Somebody else restored eight times, also with the relays down, from the backup of a restored ledger, and with the restoring querier killed as it started. Each gave one new version within a second of the queriers' being ready, and a plain restart gave none. `orders_of_a_term_that_a_restore_lost_..._of_the_same_registry` is expected to fail, for the time until that version is in force, and its twin shows that the version ends it. By reading, a recording of a follower's trial can also shield the leader's own ended sweeps, once, for 6 s. Simulated queriers sent no term, and now do.

**Still open.** Replays can leave hosts unheard while their agent, their relays or the leader are of 0.2.0. Recorded sweeps of that release, or of a term that was lost when every querier's disk was rolled back, count as current until the registry next changes, at relays that have no record of them. After a restore, that lasts only until the version that it publishes is in force. The hosts are listed as unheard.

**Since then,** [a lost term keeps out no sweep](r4-lost-term-outranks-the-present.md), and that test passes.
