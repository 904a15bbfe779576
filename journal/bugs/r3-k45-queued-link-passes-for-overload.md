# A leader whose own link queues replies takes that for overload

**State:** fixed

**Found by** a model checking the fix of [bug 74](74-a-leader-that-hears-less.md).

**How it showed.** A busy leader of 6,100 hosts, behind a narrow link with a second's queue, answered 13 of 60 questions and asked for no trial.

**Cause.** A full link was known only by the copies that it lost, and a long queue loses few.

**Tried.** Counting the link as full while most top relays' pongs come 0.6 s later than their quickest. In virtual time that showed the queue after 1.6 s. But the leader then asked less, its few sweeps lacked nothing, and after 6 s it again only refused.
Giving way for a queue alone could move the lead whenever the top relays are overloaded, which needs a run at full size. So nothing was kept.

**Fix.** Trials are gone. A pong that six later pings have overtaken counts as lost, and a sweeper that loses over half of them is outdone by a querier that does not.

**Test.** `a_link_that_is_too_narrow_for_the_load_shows_as_lost_pings` in `crates/protocol/tests/fleet/takeover.rs` has the same fleet and link. It shows the loss, and not the handover that follows.
