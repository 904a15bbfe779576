# A long monitor stops when its advisory gains a list

**State:** open

**Found by** a model testing monitors.

**How it showed.** A monitor's question had 718 bytes, and its advisory gained a list of another kind. The monitor then got no answers, and said so.

**Cause.** `widened` in `family.rs` adds a test for each new list, whatever the length. A question may have 768 bytes.

**Fix.** Not made. Either `monitor set` refuses a question with no room for its family's other kinds, or a check asks in two parts.

**Test.** `a_long_monitor_can_still_be_asked_once_its_advisory_gains_a_list`, which is expected to fail.
