# Closing a part

**The simulator's answers came 0.1 to 0.3 s sooner. At full size on real sockets the median did not move, and the targets of 1.75 and 2.5 s are missed.**

## The problem

At full size 99% of the running hosts were heard 1.35 s after a question, and the answer came [a second later](where-the-time-goes.md).
We printed, for each answer, the part that each kind of wait was for last. In the simulator, with 400,000 uneven agents, under 100 hosts were missing after 1.25 s, and the median sweep closed at 2.06 s.

| What the traces showed | Change |
|---|---|
| A late host began the wait for its missing neighbours again, by three rules that counted from the last news. On the path with no relay, so did every reply | Up to four missing hosts get a fixed time from their part's bulk. Only a part that lacks more goes by its last news |
| Whole parts in a short outage spent the room for early requests on that path, for good. Single hosts were then first asked after 1 s | The room comes back as relays bring the hosts, and the smallest requests go first |
| About 20 hosts have just died at any time. Each got the time of a slow host in two or three sweeps, and the latest of their parts set the wait | A host that another sweep has just missed gets the short patience. A slow host would have come late to that sweep, and been noted |
| In a quarter of the sweeps a dead host had once been noted as slow, and got 1.4 s or more. A part's notes expired together, so in a large part they never did | Each host's note expires by itself. A host that the fleet's patience covers is not noted. Many that are late together count for 40 s, unless they are late again |
| A far store's canary was chosen among the hosts that had been heard, so it took two trips in a row | It is asked from the start |
| While most parts lacked one slow host, the repeats of a silent part waited 0.3 s behind theirs | Once three quarters of the fleet are in, they do not |
| **Only on real sockets:** the tries of the path with no relay took 1.24 s in near stores. Hosts had timed that path while the whole fleet was starting, and do so again only after 200 s | Replies on that path correct it |
| A late fleet used up its own silent parts' time, and its last hosts were cut off at the last moment | The typical receipt's lateness puts off the first hedge and the wait for a part that lacks many. It moves the last moment too, at most halfway to the deadline. We did not measure this alone |

## What each gains

These are single runs of 14 to 20 questions in the simulator, with as many deaths a second as at full size. A median moves by 0.1 s with the draws alone, so only the totals and the last columns show much.

    tallyproof-lab simulate --agents 64000 --churn 6 --tolerance 0.06 --profile uneven --seed 1 \
        --matches 3,40,200,4000,0.1,0.5 --rate 50 --questions 14

| Agents | Change | The median sweep closes, s | Also |
|--:|---|--:|---|
| 100,000 | None | 1.98 | The slowest tenth after 2.27 s |
| 100,000 | The fixed time, the room given back, and away hosts left to the primary | 1.85 | 2.17 s. Uplinks carry 222 bytes a host for 252 |
| 64,000 | Those, and the short patience for a missed host | 1.83 | The bulk of 99% of the near parts within 0.76 s |
| 64,000 | Those, and no queue for silent parts | 1.74 | Within 0.64 s |
| 64,000 | Those, and fewer notes of slow hosts | 1.70 | |
| 64,000, seed 2 | None, and all of those | 1.56, 1.56 | Far canaries were last in most sweeps, and were mended after this run |

Each run left under 0.05 running hosts in 10,000 unheard. Over the same seeds, `late/first-700-large-uneven` heard its host in 94 fleets of 96 against 95, and `direct/half-flooded-3-hidden` in 44 of 48 both times.

### On real sockets

One run each, of 30 questions at 50 a minute, with 400,000 uneven agents on 32 quiet cores. Each commit has other changes too.

| Commit | Median, p99, s | From 99% to the last receipt, ms | Unheard in 10,000 on the worst link, at 600 a minute |
|---|--:|--:|--:|
| `60dcc58c`, before | 2.53, 3.31 | 936 | 22 |
| `c17c2856`, with the fixed time | 2.46, 2.91 | 940 | 0.8 |
| `0584128a`, with the corrected round trip | 2.47, 3.15 | 843 | 9.4, where 5 are promised |

The last column ran from 0.8 to 10.6 over four such runs, so it shows no steady gain.
With 48,000 agents on four shared cores, the median was 2.32 s before that correction and 2.08 s after it, in one run each.
The simulator misled us because its bulks come about 0.3 s sooner, with a shorter tail. On real sockets a hundredth of the near parts took over 0.95 s, and their slow hosts came half a second after that. Those hosts are running, so no rule for dead ones shortens the wait for them.

### Two faults that seeded tests then showed

- A part that had never been timed took its first sample for its trip, and then got the fleet's lateness on top, which that sample already held. A small fleet's first answers came 0.5 s later. It now counts once. Uniform seed 10204678 fails on 3 draws of 80, and did on 27, but only because its last question had moved into a longer run of bursts. A lone route's witnesses are still first repeated a whole trip later, however little time is left.
- Four sweeps queued on the DSL link of a store of 3,000, in one term of 32. The replies that came were 0.9 s late and the rest never came, so the fleet did not count as crowded, and two answers were `suspect`. An answer that is spoiled while late replies still come now shows a lag too, and is refused.

## What is left, and why

**The wait is now the patience that we promise, on top of the latest bulk.** A host that is 0.7 s late for the first time must be heard even if it loses a try, which is 0.98 s. A count of up to five gives 1.5 s. Until then such a host has sent the same bytes as a dead one, and about five die between two sweeps.
So a sweep closes about 1 s after the bulk of the slowest of five parts, and a small count about 1.5 s after the slowest of twenty. Only a sooner bulk shortens that.

Counting from when a part was due would close 0.2 to 0.4 s sooner, within the allowance of unheard hosts. But a slow host would then be lost whenever its store had met an outage, so we did not build it.

## What failed

| Idea | Finding |
|---|---|
| Asking the last few hosts over the path with no relay 0.1 s after their bulk, and not 0.3 s | No sooner: 1.88 s against 1.85 s |
| Leaving the last few hosts to the primary for 0.4 s | No cheaper, since the queue of repeats already holds them about that long |
| No queue for any repeat once most hosts are in | No sooner, and 4% more bytes |
| No queue for any part that lacks over four hosts | With a fifth of each store dead, the other relays joined in early and took turns with the primary. The last running host came after 0.85 s, and not 0.35 s |
| [Sparing far stores](../experiments/patches/fewer-repeats-to-far-stores.patch): a later hedge, fewer repeats before a reply is due, and one copy of those | Each is within the noise at 600 a minute. All three took the median from 2.25 to 2.13 s, and the link was still full |
| Leaving switched-off and resting hosts to the primary, like away ones | Not built. A hostile primary could then hide a host that is just back from one answer, and a test forbids that |

Under load, **the last hosts are in large stores on narrow lines.** A satellite store of 530 hosts filled its uplink of 1 Mbit/s at 2.4 sweeps a second: a third was aggregates, a third witnesses, and the rest single receipts and knocks.
Each of its segments sent ten aggregates a sweep, six of them because a far store has two collectors with three copies each. Fewer or wider sweeps help such a store, and no closing rule does.
