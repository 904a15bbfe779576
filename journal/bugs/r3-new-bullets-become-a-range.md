# Two hosts in a list with bullets became a range

**State:** fixed

**Found by** a model testing clients and connectors.

**How it showed.** `- 203.0.113.7` and `- 203.0.200.9`, on two lines of one cell or string, were published as a range of 22,000 addresses.

**Cause.** The dash of a range could stand after the end of a line.

**Fix.** It cannot. [A flow's two hosts](r3-new-flow-becomes-a-range.md) came with the same report.

**Test.** `a_bullet_on_the_next_line_makes_no_range`, in `crates/indicators/tests/feed_misreadings.rs`.

**Cost.** A range that is wrapped just before its dash gives only its ends.
