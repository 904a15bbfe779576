# Moving a store

An agent that its relays are failing checks in every 30 s, and learns of a move that way. The queriers set that pause, and stretch it when
many agents are unlinked at once.

**The problem.** New relays cannot reach an agent behind NAT, and the old ones may be hostile, so the agent has to ask. In round 1 an unlinked agent doubled
its pause up to ten minutes, which it had reached by the time that an operator acted.

**Options.** These are reasoned, and only the one that we chose was built.

- *A fixed 30 s.* An outage of the whole fleet would be 13,000 TLS handshakes a second.
- *Give each caller the next free slot.* One hostile agent could call in a loop, and push everyone's slot hours away.
- *Count the distinct agents that are unlinked*, and allow a second for each hundred. A hostile agent counts once. We chose this.
- *Name moved stores in the signed question.* It is the only one that helps against relays that keep asking and drop the replies, since they cannot
  pass the question without the news. It needed a change to the protocol, and [came later](bugs/63-relays-that-move-or-leave.md).

**The new relays are drawn at random** from the lighter half, and not the lightest first. The lightest are those that stores have just been moved away from.

**A move is remembered.** The layout hands an idle relay a store from the busiest one. After a move the old relays may be idle and the new ones
busiest, so the next enrolment of a relay or store could have put the store straight back.

**What was tested.** `a_store_whose_relays_pass_nothing_is_heard_again_once_it_is_moved` freezes the old relays. It does not cover relays that still answer hellos,
which rests on `Agent::is_linked` turning false when no question arrives.
