# A querier that is resumed from a snapshot of its memory

A 404 now needs four disks of five, searched whole, and an answer that any of them holds is saved again. The price is a 503 for an unknown ID while two queriers are down.

## The problem

q1, q2 and q3 save an answer while q4 and q5 are cut off. q1's machine is put back to a snapshot, so it makes no survey, and q2 and q3 go out of reach. q1, q4 and q5 are a majority, and say 404.
They see exactly what they would see if q1 had only been paused, so they cannot both carry on and be sure. But two disks still have the answer, so it need only be late.

## Options

| Option | Why not, or why |
|---|---|
| Four of five for every commit | Two queriers down would stop all saving. |
| Four of five for a miss by idempotency key | Every question from the command line has a key, so the same. Left at three, and a key can get a second answer in this scene. |
| Keep 404 with three while the leader's lease has never lapsed | It trusts a clock, which no other read does, and a resumed machine's clock is the least trustworthy. Not built. |
| Survey when the machine's generation ID changes | A process without privileges cannot read it on most systems. Not built. |
| Save again every answer that Raft overwrites | An ordinary partition overwrites answers whose askers were refused and asked again. Each would be listed twice. |
| **Keep those aside, and search by ID on a miss** | Only someone who was given an answer knows its ID. So what was refused never turns up, and what was confirmed does. Chosen. |

## What else it took

- **A holder that never restarts makes no survey.** Raft would have sent it the other history, and mixed the two. So lines are compared before Raft sends anything to a peer that was silent for 3 s (`kinship.rs`). Comparing at every election would have cost each failover a round trip, so followers compare ahead of time. The 404 does not depend on those 3 s.
- **A line could not show an answer that the other history had yet to reach.** Its serial was simply empty there. Lines now carry the count of answers.
- **An answer that comes back by ID may need its own registry.** It is marked, and gets that when its store is kept and read.

## What is left

Only for a querier [whose clock does not give it away](bugs/r3-k1-resumed-querier-votes.md). The last point [is mended](bugs/r3-k3-unaudited-change-of-another-history.md).

- Changes that only the parted disks have are lost, as after a restore, and lists lack an answer until it is fetched or its store is kept.
- The 3 s are counted by the sender, and a resumed machine's clock has not moved. If it still leads in its old term and reaches the holders at once, their copies can differ from the others' unnoticed. Their answers are still found by ID.
- Two queriers that forget at once, and a third holder down, still give a false 404.
- A disk whose only difference is a change that is not audited, such as a batch of check-ins, passes for an old one after 16,384 further changes. It then loses that change and no answer. Showing it for ever needs a few bytes for each change ever made. Keeping every disk that is so far behind would double a querier's disk after each long outage, and only answers come back from a kept store.
