# 79. 24 of 7,500 fresh simulator seeds fail

**State:** partly fixed

**How it showed.** Thirteen seeds said that a dark store was not listed. Nine left a host unheard that was in reach, and two lost a far store.

**Cause.** The thirteen were the checker's fault: a store that is switched off but for its away hosts is closed, as the check of each answer already allowed. In five, an agent that stopped flooding never said a true hello, so its relays took it for gone. Four pass since slow hosts are waited for (bug 10). The last two are far stores on lossy paths, which got barely two tries.

**Fix.** The check of the leader's list allows for closed stores. An agent that turns honest says hello. A far store that is wholly silent gets three more round trips. On the way, the lab's flooding agent was found to multiply its challenged hellos until memory ran out, and is now bounded. All 24 seeds now pass.

**Test.** `seeds_that_once_failed_keep_every_promise` in `crates/lab/src/simulator/seeds/mod.rs`, and `a_far_store_that_is_silent_gets_three_more_round_trips` in `crates/protocol/tests/fleet/late_hosts.rs`. `a_far_store_is_counted_however_long_its_losses_last` there shows what is left.

**Cost.** A far store that goes dark holds two answers until their last moment.

**Checked.** The checker's allowance for closed stores was read: it needs every host to be off or away. Shortening the wait for a missing host brought seed 3002231 back, so a leader now expects slow hosts in its first ten sweeps. All 24 seeds pass with that.

**Still open.** A store on a satellite link gets only about four tries within 5 s, so a run of losses can leave it out of an answer although it has an honest path. It is then listed as unheard, and the interval holds it. The simulator still fails a rare seed for this.
