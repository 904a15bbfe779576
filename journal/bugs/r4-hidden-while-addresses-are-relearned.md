# Relays hid a match while the queriers relearned the hosts' addresses

**State:** partly fixed

**Found by** the audit's row A5.

**How it showed.** A restore lost every host's address, and 20 s later all five queriers were killed. A firewall then blocked the path with no relay for 17 s. Just after that, relays hid three hosts, and eight `verified` counts of 81 or more lacked one of them. Each said that the path was down, and its interval held the truth.

**Cause.** The sweeper had no address for that host. It went only by the knocks that it had had itself since its last start, of which a fifth are lost. [A partial set of addresses](r3-k09-hosts-with-no-direct-path-yet.md) was neither saved nor passed on, lest it be taken for whole.

**Fix.** A partial set is saved in a file of its own, and a sweeper that lacks addresses fetches the other queriers' every 10 s. Such an address is only *borrowed*. The host is asked there, but silence at it proves nothing, and the first knock replaces it with no cookie. So it can add a host to an answer, and never makes one `verified` that was not.

By arithmetic, a host that has knocked once at 20% loss is now unknown 3 times in 10,000, where it was 1 in 5.

| Option | |
|---|---|
| Call every count `incomplete` that lacks a host with no address | Any dead host would then spoil every answer for 75 s. |
| Put the addresses in the backup, and trust them | A backup can be days old, and a dead host looks like one whose NAT has changed its port. |
| Trust borrowed addresses, and shorten the 75 s | Some NATs give a host another port for each querier. |

**Cost.** For those 75 s the sweeper fetches four sets every 10 s. That was not measured at full size.

**Tests.** `a_querier_that_has_lost_the_addresses_asks_hidden_hosts_at_borrowed_ones` and `silence_at_a_borrowed_address_verifies_no_small_count` in `crates/protocol/tests/fleet/direct.rs`, and `queriers_that_restart_while_they_relearn_the_hosts_addresses_keep_those_that_they_have` in `crates/tallyproof/tests/fleet/lost_paths.rs`.

**Still open.** Until a host's first knock, which takes up to 25 s, relays can hide it from a count that it moves by under 15%. Small counts are still `incomplete` for 75 s while a host is dead.

**Expected failure.** `no_match_is_hidden_from_a_large_count_before_its_first_knock`.
