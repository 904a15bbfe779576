# Matches that all their relays hide look like crashed hosts

**State:** fixed, where the path with no relay gets through

**How it showed.** Four `limit_` tests demanded a `verified` count that was over 15% too low: 0 of 3, 1 of 20, 20 of 40 and 82 of 100. The threat model has always had these attacks.

**Cause.** Relays that own every path to a host can drop what it sends. The querier flags silence that chance does not explain, but these attacks stay within what crashes cause.

**Fix.** None for the status. Since [bug 9](09-interval-rules-out-unheard-hosts.md) the interval holds the truth in all four, and the hosts are listed as unheard. The tests still check both.

**Why no fix is possible.** Take a fleet in which some matches are hidden, and one in which the same hosts do not match and have crashed. The querier receives the same bytes at the same times from both, so it gives both the same status. To flag the first it must flag the second, and so every count that its dead hosts could move by 15%. With 0.7% of 400,000 hosts unheard, that is every count under about 16,000, on an honest fleet.

**Test.** `matches_that_relays_know_beforehand_are_counted` and the test after it in `crates/protocol/tests/fleet/hiding.rs`, and the three that use `open_and_blocked` in `partial_hiding.rs`. Each attack must give the exact count with the path with no relay open, and the right interval with it blocked.
`hidden_matches_give_the_querier_the_same_bytes_as_dead_hosts_that_do_not_match` shows the argument.

**Cost.** None.

**Checked.** Somebody else found that the argument holds. The querier has no way to a host but its relays within a question's time, and an attacker that can drop those datagrams need not let anything else through. A host's own check-in can tell later that it is cut off, but not before the answer is due. With an interval that missed the truth, each of the four tests failed in spite of its mark.

**Later.** The argument assumed that relays are the only way to a host. [A path with no relay](../direct-path.md) ends that.

**Still open.** Where that path is blocked or flooded, relays that own every other path to some matching hosts can make them look crashed, and leave a `verified` count that is too low, even 0. The hosts are listed as unheard, and the interval holds the truth.
