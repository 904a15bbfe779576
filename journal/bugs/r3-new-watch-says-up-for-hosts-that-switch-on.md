# A watch says "up" when matches have only switched on

**State:** fixed

**Found by** a model testing the trend.

**How it showed.** Ten matches switched on just as ten other hosts switched off, and the watch said a plain "up".

**Cause.** An answer said how many hosts were off, and not which.

**Fix.** An answer has a digest of the hosts that are off. If that has changed, all that were off may be back, so a rise that they could explain is "up, or newly heard".

**Test.** `matches_that_switch_on_as_others_switch_off_are_no_sure_rise` in `crates/api/src/explain/trend.rs`.

**Cost.** An answer with hosts off has 41 more bytes. Evidence is unchanged. While many hosts are off and some keep switching, most true rises get the longer words too. Hosts that are away or fail are still compared by their number.
