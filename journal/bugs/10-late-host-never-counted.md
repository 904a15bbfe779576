# 10. A host that is 400 ms slower than its store is never counted

**State:** partly fixed

**How it showed.** Ten answers of ten were a `verified` 0 for a running match whose receipt came just after each answer. A primary relay could do the same with a queue on the uplink.

**Cause.** A lone missing host got 160 ms, and nothing remembered that it had come late.

**Fix.** A count of five or less is over 15% out if it lacks one match, so it gives every missing host that should be running 1.5 s. Larger counts go by what sweeps have learned, and a sweep now listens for 3.7 s, even once it is over. A host that has needed more than the patience gets 1.5 s from then on. One that was over 1.3 s behind its neighbours gets 70% of the question's time, or all of it in a small count, and is asked for its witness without waiting for its receipt. Being prompt clears neither, since a relay could let it through for idle sweeps. While two stores have slow hosts, and in a leader's first ten sweeps, every missing host gets 660 ms. All of an open store's relays ask its absent hosts in every sweep, so one honest relay is enough for a host that is back.

Remembering alone missed each slow host once. Giving every missing host 660 ms broke the limit on what a dead host may cost. So did waiting whenever all the missing hosts together could be 15% of the count. Keeping sweeps open for longer slowed the pace, so a sweep that is over only listens. A second relay for absent hosts left two hostile ones able to hide them.

**Test.** `late_hosts.rs`, `a_primary_that_also_fills_the_uplink_hides_no_match` in `patience_attacks.rs`, and `two_of_three_relays_cannot_hide_a_host_that_is_back_from_one_answer` in `primary_attacks.rs`, in `crates/protocol/tests/fleet/`. `a_host_that_is_late_for_the_first_time_is_in_a_large_count_too` in `late_hosts.rs` shows what is left.

**Cost.** A count of five or less takes about 2 s while some host in its scope has just crashed, which in a large fleet is nearly always. Other answers take half a second longer then, if two stores have slow hosts. A very slow host, or a stolen agent that plays one, holds every answer that covers it for up to 2.7 s, and a small count for up to 3.9 s. Up to 128 more hosts sign in a sweep. An open store's absent hosts are asked by three relays, and not one. Up to 1.3 s for a new leader's first answer. In the simulator at 10,000 agents with churn, the waits for small counts and very slow hosts took the slowest of 24 answers from 1.0 to 1.8 s on the uniform fleet, and from 1.8 to 2.1 s on the uneven. Its uplinks carried 7% more.

**Why no fix is possible.** For what is left:

- Until its receipt comes, a host that is late for the first time has sent the querier the same bytes as a dead one. `a_host_that_is_late_for_the_first_time_looks_dead_until_a_large_count_is_given` compares them. `a_host_that_has_just_died_is_listed_and_costs_little_time` lets a dead host cost a count of 30 only 100 ms, and `a_top_relay_cannot_hold_a_query_open_...` gives a count of 10 only 1.2 s. So those answers leave before the late receipt. Without that one host they are still within 15%.
- An unknown host needs one trip for its receipt and one for its witness, since 400,000 cannot all sign. A question has 3.9 s, of which the start of its flow may take 0.9, and that leaves 1.5 s for each trip.
- A host that is later than those 3.9 s has said nothing when the answer is due.

**Checked.** Somebody else killed the leader 0.15 to 1.6 s into a small count's wait, on 600 simulated agents with real queriers. All six answers were right, `verified` and saved, within 3.4 s. One to eight hosts that played 2 to 3.3 s slow cost no answer at 5 questions a second. Just after a stall, at 10 a second, one had 8 of 160 refused, since a sweep that waits still counts as work in flight. A witness that is asked for ahead is asked for whatever the verdict, and hides it. Later, on 3,000 simulated honest agents, all of 100 answers on the uniform fleet and 200 on the uneven were `verified` and within 15%. The 99th percentile on the uneven was 3.4 s.

**Still open.** A host that is late for the first time is left out of one answer if it is over 1.4 s slower than its store, or over 0.3 s if six or more other hosts match, or it is back from a silence and has yet to check in. One that is always over 2.5 s slower is added only to a count of five or less, and one over about 3.4 s to none. It is listed as unheard, and the interval holds it.
