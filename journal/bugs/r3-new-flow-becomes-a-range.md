# A flow's two hosts became a range

**State:** fixed. [A later rule](../feeds-with-two-readings.md) replaced this fix and its tests.

**Found by** a model testing clients and connectors.

**How it showed.** A row under `from_ip,to_ip,port` was published as a range of 22,000 addresses. A remark named it.

**Cause.** `from` and `to` were taken as `start` and `end` are, up to a /8.

**Fix.** Unless they bound a block, they are two hosts if the record has a port, a protocol, bytes or packets, or if they are over 65,536 apart. Both are then taken, and the range is named as left out.

**Test.** `the_two_hosts_of_a_flow_make_no_range`, in `crates/indicators/tests/feed_misreadings.rs`.

**Cost.** A real range of that form gives only its ends, with a remark.

**Still open.** A flow between near hosts, with none of those columns, has the same bytes as a table of ranges. It is taken as one, and named: `nor_do_two_that_are_near_each_other_in_a_table_with_no_ports` is expected to fail.
