# A direct path that is down for one store is not reported

**State:** fixed

**Found by** a model testing counts.

**How it showed.** One store's firewall blocked the path with no relay, and relays dropped its match. The `verified` 0 did not say that the path was down.

**Cause.** Any knock, however old, counted as a path. The canaries speak only for most of the fleet.

**Fix.** An unheard host's path counts only if its knocks were still coming, and getting replies, when it was first missed, or later checked in. Going by when it was last heard was tried first, and a tester showed that a new leader then drops the warning. Hosts that were away are also called again as soon as they are expected, where they used to wait for their next knock.
A firewall that closed less than eight knocks before the host was hidden is still not noticed, since lost knocks look the same.

**Test.** `an_answer_says_that_the_path_was_down_if_a_firewall_has_closed_one_hosts`, and `a_host_whose_path_was_open_until_it_crashed_is_no_sign_that_the_path_is_down`, in `crates/protocol/tests/fleet/direct_faults.rs`.

**Cost.** About 16 bytes for each host at each querier. A new leader also warns for a host that died minutes earlier, until that is listed as away.
