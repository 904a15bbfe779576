# Every answer of a large, healthy fleet said that the direct path was down

**State:** partly fixed

**Found by** a model that ran 400,000 hosts.

**How it showed.** Every answer had `direct_path_down`, so the doubt told nobody anything.

**Cause.** One unheard host is enough for it, and a host brought it unless it had knocked at this querier shortly before this querier first missed it. A host that died before the querier started, or while another swept, or that never ran, brought it until it was listed as away.

**Fix.** A host brings it only if something shows that it ran while its knocks did not come: a receipt, or a check-in. The time at which it fell silent counts only if this querier saw that happen. For one interval of knocks after a querier starts, every host that has yet to knock brings it, as before.

**Tests.** `a_host_that_died_before_the_querier_started_is_no_sign_that_the_path_is_down`, which was expected to fail, and the two after it, in `crates/protocol/tests/fleet/direct_faults.rs`.

**Cost.** A host brings no warning if relays and a firewall have hidden it since before this querier began to sweep, until it checks in or opens [a spare tunnel](../spare-tunnels.md). Nor does one whose address changed while the querier was down, and whose first knock was lost. Both are listed, and in the interval.

**Still open.** A store of which nothing is heard brings the doubt, since a flood would look the same.
