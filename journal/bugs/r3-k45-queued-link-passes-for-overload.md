# A leader whose own link queues replies takes that for overload

**State:** open

**Found by** a model checking the fix of [bug 74](74-a-leader-that-hears-less.md).

**How it showed.** A busy leader of 6,100 hosts, behind a narrow link with a second's queue, answered 13 of 60 questions and asked for no trial.

**Cause.** A full link was known only by the copies that it lost, and a long queue loses few.

**Tried.** Counting the link as full while most top relays' pongs come 0.6 s later than their quickest. In virtual time that showed the queue after 1.6 s. But the leader then asked less, its few sweeps lacked nothing, and after 6 s it again only refused.
Giving way for a queue alone could move the lead whenever the top relays are overloaded, which needs a run at full size. So nothing was kept.

**Test.** `so_does_the_leader_of_a_large_fleet` in `crates/protocol/tests/fleet/overload.rs` is expected to fail.
