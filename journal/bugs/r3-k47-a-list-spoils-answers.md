# A new list spoils answers while it spreads

**State:** fixed for 10,000 addresses. Larger items have not been measured again.

**Found by** a model measuring the fleet at full size.

**How it showed.** For 15 to 20 s after a list of 10,000 addresses was published to 400,000 hosts, questions were refused or `suspect`.

**Cause.** One sweep tells every host, so all stores began within a second. Each uplink is paced, but nothing paced the machines that stores share. Sweeps lacked up to 228,000 hosts.

**Fix.** Stores begin in turn, over the spread that sweeps already carry, or a part of it for less than 32 KiB. A host that has just started does not wait.

**Measured.** `tallyproof-lab up --agents 400000 --profile uneven --churn 1`, in release builds alone on 32 cores, with a distinct question every 1.2 s from the moment of publishing. Each row is one run. Only statuses were checked.

| Seed | | Verified | Hosts that lacked the list after about 46 s |
|---|---|--:|--:|
| 71001 | Before | 10 of 22 | |
| 71011 | Before | 21 of 36 | 3,526 |
| | After | 36 of 36 | 3,682 |

A question that read the list at that moment was `verified` before, and `incomplete` after.

At `482f67fe`, on [three more seeds](../full-size-after-the-fixes.md#a-days-events), 146 of 146 questions in the minute after publishing were verified and saved. None of them read the list.

**Test.** `the_stores_of_a_large_fleet_begin_on_a_new_list_in_turn_unless_it_is_small` in `crates/protocol/tests/fleet/content.rs`.

**Cost.** The last store of 400,000 hosts begins 40 s later, and questions that read the new version are `incomplete` until nearly all have it. A withheld item is downloaded as much later.

**What is left.** The spread does not grow beyond 32 KiB, so 100,000 addresses probably still overload the lab's machine.
