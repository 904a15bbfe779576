# 79. 24 of 7,500 fresh simulator seeds fail

**State:** partly fixed

**How it showed.** Thirteen seeds said that a dark store was not listed. Nine left a host unheard that was in reach, and two lost a far store.

**Cause.** The thirteen were the checker's fault: a store that is switched off but for its away hosts is closed, as the check of each answer already allowed. In five, an agent that stopped flooding never said a true hello, so its relays took it for gone. Four pass since slow hosts are waited for (bug 10). The last two are far stores on lossy paths, which got barely two tries.

**Fix.** The check of the leader's list allows for closed stores. An agent that turns honest says hello. A far store that is wholly silent is asked every 160 ms, and waited for through five round trips or to the end of the question's time. The wait goes on when its first hosts reply. On a link of 650 ms it now outlasts 2.9 s of losses. On the way, the lab's flooding agent was found to multiply its challenged hellos until memory ran out, and is now bounded. All 24 seeds now pass.

**Test.** `seeds_that_once_failed_keep_every_promise` in `crates/lab/src/simulator/seeds/mod.rs`, and `it_is_counted_if_its_losses_end_in_time_for_its_hosts_to_reply` in `crates/protocol/tests/fleet/late_hosts.rs`. `a_far_store_is_counted_however_long_its_losses_last` there shows what is left.

**Cost.** A far store that goes dark holds two answers until their time is up. One whose receipts come too late for its witnesses is counted, and its matches are listed as withheld.

**Checked.** The checker's allowance for closed stores was read: it needs every host to be off or away. Shortening the wait for a missing host brought seed 3002231 back, so a leader now expects slow hosts in its first ten sweeps. All 24 seeds pass with that.

1,500 fresh seeds from 8200000, half on each profile, all passed with these waits. Four of 10,000 later ones [did not](new-ten-thousand-fresh-seeds.md).

**Why no fix is possible.** In the test that is left, no request reaches the store for 3,200 ms. The next takes 25 ms, the reply 675 ms, and two more links 50 ms. That is 3,950 ms, and a question has 3,900. Until then the querier sees just what it would of a dark store. Losses that end between 2.9 s and 3.15 s could in theory be outlasted, but only by asking every host all the time, which is the load of [bug 1](01-collapse.md).

**Still open.** A store on a satellite link that loses everything for 3 s is left out of that answer, since its replies would come too late. It is listed as unheard, and the interval holds it. One that comes back for the last second is counted, but has no time to sign.
