# A top relay that is behind with its work is named as a dropper

**State:** fixed

**Found by** the audit's row D30, with seed 770913, on overloaded cores.

**How it showed.** In 64 of 4,338 answers, honest top relays were named for 3 to 6 s, mostly just after a change of leader. A run with only the leader's faults repeated it, in 21 of 435.

**Cause.** A relay failed a sweep if no witness had crossed it when that ended. That included one whose replies were still queued, and one that got no orders because it had missed four pings. Sweeps overlap, so one short spell failed three.
Both cases repeat in virtual time. In the audit, the change of leader had brought trials and repeated questions, and so probably a queue at the top relays, which check most signatures.

**Fix.** A sweep counts against no route whose top relay was out of reach during it, or sent a pong about 0.5 s later than its quickest. Such a pong also clears the relay. One that has sent nothing for 1.3 s is dead, and is named as before.

**Test.** `a_top_relay_that_is_behind_with_its_work_is_not_named_until_it_dies` and the two after it, in `crates/protocol/tests/fleet/wrongly_named.rs`.

**Cost.** A top relay that drops can escape naming by delaying its pongs, as it already could by passing one witness in three sweeps. Loss in bursts delays its naming. No count or status depends on that.
