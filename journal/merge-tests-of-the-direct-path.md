# Tests of the direct path that the merge changed

The tests of the direct path, late hosts, outages and runs are otherwise as 0.2.1 had them, but for the new types of a receipt.

| Old | New | Why |
|---|---|---|
| `hosts_that_are_down_soon_get_only_one_request_in_a_sweep` | `hosts_that_are_down_soon_get_only_two_calls_in_a_sweep` | Such a host is now [called twice](calling-hosts-that-are-down.md). The old test still passed, since it counted requests and allowed three, as if it counted their copies. The new one allows two. |
| `every_such_store_has_found_it`, expected to fail | The same, expected to pass | It passes on all 12 seeds, in each of three draws. |
| `stolen_agents_depose_no_primary_whatever_is_lost`, expected to fail | The same, expected to pass | It passes on all 60 seeds, in each of three draws. |
