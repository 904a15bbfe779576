# 10. A host that is 400 ms slower than its store is never counted

**State:** partly fixed

**How it showed.** Ten answers of ten were a `verified` 0 for a running match whose receipt came just after each answer. A primary relay could do the same with a queue on the uplink.

**Cause.** A lone missing host got 160 ms, and nothing remembered that it had come late.

**Fix.** A host that should be running gets 660 ms. One that has needed more than the old patience gets 1.5 s from then on, for its witness too. Being prompt does not clear that, since a relay could let it through for idle sweeps. A new leader knows of no slow hosts, so its first sweep gives everybody 1.5 s. None of this goes beyond a question's last moment. Remembering alone was tried first, but each host of the uneven fleet's slow 1% was then still missed once. A far store also gets three round trips for its witnesses, and not two.

**Test.** `late_hosts.rs` and `a_primary_that_also_fills_the_uplink_hides_no_match` in `patience_attacks.rs`, in `crates/protocol/tests/fleet/`. `a_host_that_is_two_seconds_late_is_counted_in_the_end` shows what is left.

**Cost.** Half a second for each answer while some host has just crashed, which in a large fleet is always. In the simulator, at 40,000 agents with churn, the median wait rose from 0.50 to 1.00 s on the uniform fleet. On the uneven it stayed at 1.5 s, and running hosts went unheard 5 times in place of 40. Up to 1.3 s for a new leader's first answer, or while a stolen agent answers late.

**Still open.** A host that is over 0.7 s slower than its store is left out of one answer before it is waited for. One that is over about 1.4 s slower is never counted, since its receipt and its witness would barely fit into 5 s. Both are listed as unheard, and the interval holds them.
