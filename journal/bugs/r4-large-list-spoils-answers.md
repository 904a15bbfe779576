# A list of 100,000 addresses got questions refused while it spread

**State:** partly fixed, and not yet measured again at full size

**Found by** `scripts/a-day` with `big-list`, among 400,000 hosts on 32 cores. [The first entry](r3-k47-a-list-spoils-answers.md) had guessed it.

**How it showed.** In the three minutes after publishing, 8 of 131 questions were refused as overloaded.

**Cause.** Stores began on any item of over 32 KiB within the same 40 s. Among 10,000 hosts, this list cost the lab's agents 7.5 CPU-seconds and its relays 4.5. At full size that is 480 in about 40 s, or 12 cores. Real hosts have cores of their own, but relays may share machines.

**Fix.** The time over which stores begin goes on growing, by the root of the size, up to three times as long. That is about 4 cores, and within the target of three minutes for such a list.

**Cost.** Among 400,000 hosts, the last store begins on 100,000 addresses after 120 s, and on the largest indicator after 113 s, where both took 40. Questions that read them are `incomplete` for as much longer. A fleet that shares no machines pays this too. Slowing content only while the fleet is behind would spare it, but relays can fake that, and it was not built.

**Test.** `a_list_of_400_kb_reaches_a_large_fleet_a_few_stores_at_a_time_and_within_three_minutes` in `crates/protocol/tests/fleet/content.rs`.

**Still open.** [A list that changes faster than it spreads](r3-new-busy-list-misses-late-stores.md), which for a large one is now more often so. It needs versions to be sent as differences, and that was not tried.
