# A change is confirmed once a majority has applied it

[The fault model](../docs/faults.md) promises that if a majority forgets a change, because one querier was resumed from a copy of its memory, the disks that still hold it stay out and keep it.

## The problem

`what_queriers_forget_in_a_resumption_that_nothing_shows_stays_on_the_other_disks` failed in about one run of ten, and was made to wait until the follower had applied the change. That hid two faults. A test with 30 ms between queriers shows both.

1. **A change that was only in a follower's log was overwritten.** The leader confirmed it, and was gone before it had told anyone of the commit. To the follower, that is the same as a leader that was cut off before it committed. Raft overwrites such entries. An overwritten answer was already kept aside, and a change was not.
2. **A follower took a new leader's entries for those that it had applied.** Queriers compare their histories before Raft sends anything, but a leader that has yet to commit anything has nothing to show that they differ. A debug build then stopped on an assertion in `openraft`. By reading, a release build would have mixed the two histories.

## Options for the first

| Option | |
|---|---|
| A disk stays out if its log has a change that the leader lacks | Ordinary elections leave such disks, and each would need an operator. |
| Keep overwritten changes aside, as answers are | An answer is found by its ID, which only its asker has. Nobody would look for a change, and most that were kept would never have been confirmed. |
| Confirm after one more round of heartbeats | The majority that hears of the commit need not be the one that has the entry. |
| **Confirm once a majority has applied it** | Chosen, and the only one built. It costs a round trip between sites. Changes that come together share one call to each peer. |

Answers do not wait for this. Nor does the record of earlier matches, which is written beside every answer, and is confirmed to nobody.

For the second, a follower now refuses an append that has a later term at a place which it has applied. No single history has one.

At first, applying was not synced, so a power cut could leave a change only in the logs again. [Now it is](bugs/r4-applying-was-not-synced.md).

## Who is elected from a lossy site

Two tests of `links` had become weaker when [followers began to depose a lossy leader](leaving-a-lossy-site.md). Both are back. A querier that is stopping, is lossy too, or has paused twice in 20 s now stands after the others, and a leader that stops passes over one that keeps pausing.
At first only the fittest stood at all. But only the longest log can win, so that could leave the election to the slow timers.
