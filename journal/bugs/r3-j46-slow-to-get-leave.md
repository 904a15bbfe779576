# A host that starts in an outage is slow to get leave after it

**State:** [fixed since](r4-slow-to-get-leave.md)

**Found by** a model working on [runs](../runs.md).

**How it shows.** Such a host fails what it does not match for up to 75 s after the queriers are back. The interval holds it.

**Cause.** Its pause between tries grows to a millisecond for each host that enrolled before it, up to a minute. That keeps 400,000 waiting hosts to about 10,000 calls a second.

**Fix.** None was built. A retry at the first sweep would have them all call at once, since no host knows how many others wait. The leader does know, and could prompt a few at a time over the path with no relay.

Two smaller ways were weighed on paper. A shorter pause for all would bring 400,000 waiting hosts to 40,000 calls a second or more, just as the queriers recover. A retry after a check-in that succeeds gains nothing, since check-ins back off too. So any fix needs a new datagram.
