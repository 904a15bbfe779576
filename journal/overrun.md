# When the network cannot carry a sweep

## The problem

On [30 machines](many-machines.md), Larkspur verified 31 of 40 questions, and under half of the small counts were right. No machine was short of CPU.
Their interfaces' counters showed that a third of all datagrams never left: each machine has 96,000 to send in a sweep, its interface carries 60,000 to 190,000 a
second, and its queue holds 2,000. The [period](sweeps.md) stayed near 400 ms, because it followed only how *late* waves were, and so short a queue is never late.

We had seen this before and called it the lab's problem, since real relays have an interface each. That was wrong. A third party may well put many relays
on one machine, and a store's own link takes 380 kB in a sweep.

## Finding the cause

Twelve machines with 100,000 agents have about as many to an interface, so we tried fixed periods there, with a trace of every wave. One run of 30 questions each:

| Period | Verified | Exact up to 100 | p50 | Worst | Datagrams a question | Dropped by the queue |
|---|--:|--:|--:|--:|--:|--:|
| 100 ms | 26 | 9 of 15 | 2.89 s | miss | 1.84 M | 45% |
| 500 ms | 30 | 15 of 15 | 1.65 s | 2.84 s | 0.91 M | 9% |
| 900 ms | 30 | 14 of 15 | 1.30 s | 2.54 s | 0.64 M | 1.5% |

So slower is faster. But the last row held a surprise. Dropping 1.5% more should cost six copies nothing, and yet half of the sweeps lost 2 to 10 of their 400 calls.
That is 1.5% of the calls. We had counted on three paths, and all three start on the agent's own link: **its twelve copies left in one instant, and one full queue took them all.**

## Options

| | |
|---|---|
| Give each relay a share of its interface | Built earlier, as `--asks-per-s`. It needs a figure that nobody knows, does nothing for a store's link, and under overload its queue did [more harm than the drops](many-machines.md#the-first-attempt). Removed. |
| Have the kernel report a full queue, and wait | Not built. It sees only the sender's own interface, and turns drops into the same queue. |
| Fewer copies in a repeat | Not built. It would shorten the second sweep, but halves what a lone honest path carries. |
| **Keep copies apart** | A witness is sent nine times, and three more after 15 and after 60 ms. All first copies leave before any second. A store's three relays start at different agents. |
| **Let the period follow loss** | When two of the last five sweeps lost calls that a repeat brought in, the period grows by a quarter or more, up to 1.5 s. It shrinks 1% after a clean one. |

We made the last two changes together, so we have no figure for either alone.

Links that fail in bursts also lose calls that a repeat brings in, and slowing down does nothing for them. We could find no sign in one sweep that tells the two apart. So
whatever is still lost at the longest period is taken to be the links' own, and only twice that counts. Such a fleet pays with some slow sweeps after its queriers start.

## What went wrong next

With those changes, and a tenth of the machines cut off, traffic doubled and stayed up.

- **The last repeat was the worst.** A wave's period was cut to fit the time left, so a repeat at 3.2 s was a whole sweep in a fifth of a second. It brought in little, and crushed the
  other questions' sweeps. A repeat that cannot have 70% of the network's period is no longer sent.
- **27 of 34 hosts were `verified`,** at the deadline. We have no trace of that question, but others show how it can happen: a heavy loss, a repeat that makes enough of it good
  for the roll call to pass, and no time for another. Such an answer is now `incomplete`. That turns some near-right answers into misses, which we think is the right way round.
- **"Usual" silence fed on itself again.** Calls still missing at the deadline were taken for offline hosts, and excused as many the next time. Now only a repeat that brought in nothing raises it.

## Results

Larkspur on 30 machines at 50 a minute. [many-machines.md](many-machines.md) has every run.

| | Before, `a878c06` | After, `c29d5c7` |
|---|--:|--:|
| Verified and saved, in three runs | 31, 18 and 32 of 40 | 59, 60 and 58 of 60 |
| Exact up to 100 | 20 of 49 | 66 of 76 |
| Datagrams a question | 5.6 to 7.9 M | 2.3 to 2.7 M |

## What it costs

- A repeat of a slow sweep takes as long again, so on such a network the p90 is 4 s.
- The first 20 seconds or so are spent learning, and most misses fall in them.
- Whoever owns every path to a few hosts can feign this loss. See [the threat model](../docs/threat-model.md#limits).
