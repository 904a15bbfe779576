# A querier that was out of touch vouches for the others' rolled-back disks

**State:** fixed by [the gate](../vouching.md). The rest of this entry is from before that.

**Found by** a model testing the operator's tools.

**How it showed.** One querier of three was frozen. A token was revoked at the other two, whose disks were then rolled back while the relays were down. Once the third woke, the token worked at all three until a keeper called.

**Cause.** A querier that has [seen the ledger vouched for](r3-new-nobody-vouched-for-a-rollback.md), and has run ever since, vouches for it again when restarted ones begin a term.

**Fix.** None was found. To the querier that ran on, the others went silent and came back restarted, with all that it has. That is just what it sees when they crash on their own disks. It could notice a freeze of its own, but not a cut link, and it may also win the election, which begins no fresh term at all.
Never vouching again was the earlier rule. It locked out every token but one in about one of nine restarts of two queriers while the keepers were down, which is a far likelier fault than these three together. The first keeper to call ends it.

**Expected failure.** `a_querier_that_was_frozen_does_not_vouch_for_the_disks_of_the_others` in `crates/tallyproof/tests/fleet/roll_call.rs`.

**Cost.** None.
