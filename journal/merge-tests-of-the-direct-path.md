# Tests of the direct path that the merge changed

The tests of the direct path, late hosts, outages and runs are otherwise as 0.2.1 had them, but for the new types of a receipt.

| Old | New | Why |
|---|---|---|
| `hosts_that_are_down_soon_get_only_one_request_in_a_sweep` | `hosts_that_are_down_soon_get_only_two_calls_in_a_sweep` | Such a host is now [called twice](calling-hosts-that-are-down.md). The old test still passed, since it counted requests and allowed three, as if it counted their copies. The new one allows two. |
| `every_such_store_has_found_it`, expected to fail | The same, expected to pass | It passes on all 12 seeds, in each of three draws. |
| `stolen_agents_depose_no_primary_whatever_is_lost`, expected to fail | The same, expected to pass | It passes on all 60 seeds, in each of three draws. |

## The scoreboard

`late/`, `direct/` and `outbreak/` were played in both cores, with four seeds from 7,300, which is 528 fleets. No answer was wrong or refused in either.

| | 0.2.1's core | The merged core |
|---|--:|--:|
| Misses in `direct/half-flooded-3-hidden`, of 24 | 3 | 1 |
| Misses in `direct/blocked`, of 200 | 1 | 0 |
| Misses in `late/first-700-large-uneven`, of 48 | 0 | 1 |
| Misses in all other scenes | 0 | 0 |
| `outbreak/3-hidden`, median | 1.82 s | 0.37 s |
| `late/new-leader-1000-small`, p99 | 2.36 s | 2.66 s |
| `late/known-3000-small`, datagrams for each host | 8.83 | 9.51 |

Twelve scenes were better beyond chance. The last two in the table were worse, and the first of those also sent 6% more bytes. Neither was traced.

In an earlier run, seed 7,100 drew a fleet that both cores could not serve at 300 questions a minute. In `direct/blocked` the old core verified 14% and refused none, and the merged one verified 26% and refused the rest.
