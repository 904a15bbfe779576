# When the network cannot carry a sweep

The first release kept copies apart in time, and slowed its sweeps when repeats brought in calls that had been lost. On 30 machines that verified 170 of 180 questions, against 81 of 120.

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

## What went wrong next

With those changes, and a tenth of the machines cut off, traffic doubled and stayed up.

- **The last repeat was the worst.** A wave's period was cut to fit the time left, so a repeat at 3.2 s was a whole sweep in a fifth of a second. It brought in little, and crushed the
  other questions' sweeps. A repeat that cannot have 70% of the network's period is no longer sent.
- **27 of 34 hosts were `verified`,** at the deadline. We have no trace of that question, but others show how it can happen: a heavy loss, a repeat that makes enough of it good
  for the roll call to pass, and no time for another. Such an answer is now `incomplete`. That turns some near-right answers into misses, which we think is the right way round.
- **"Usual" silence fed on itself again.** Calls still missing at the deadline were taken for offline hosts, and excused as many the next time. Now only a repeat that brought in nothing raises it.

## What a review found

Someone who had not written this attacked it in the simulator, and found three things.

**Bursty links passed for a full network.** They too lose calls that a repeat brings in, and slowing down does nothing for them.

| How to tell them apart | Median wait for 100 matches, with bursts of 50 ms: 20,000 agents | 100,000 | 400,000 |
|---|--:|--:|--:|
| The code before all this | 0.77 s | 0.95 s | 1.8 s |
| Whatever is still lost at the longest period is the links' own | 1.12 s | 2.66 s | 3.50 s |
| The same, and then back off fast | | 0.78 s | |
| Excuse twice what a lone first wave loses | 1.19 s | 1.50 s | 1.78 s |
| **Excuse 16 times that, and at most 8%** | 0.63 s | 0.73 s | 1.78 s |

A narrow wave with the network to itself is a control: bursts hit it, and an overrun does not. Twice was too little, because one burst near the top takes dozens of calls. The limit of 8% came from a starved fleet whose very first
control lost 6%, and which would never have slowed down again. We did not take the fast back-off: one slow machine also loses calls at the longest period, and we expected that to bring the collapse back.

**Two hosts could slow everyone's sweeps** from 0.39 to 1.4 s, by matching a repeated question, and so being recalled, and then answering only repeats. Now only calls drawn by lot count, and only the sweep's own.

**A fix for a seed had opened a hole.** Seed 4169 listed a store of one host, on one bursty path, as unheard: three checks had each let their one missing call go. We made checks repeat for a store in doubt, and so told its
relays just when to let it through. It then stayed off the list for good. Our second try did not mend the seed. The third has a small fleet repeat for any last call while repeats are still gaining, in questions and checks alike.

Seed 8629 later showed that the new rule for `incomplete` let a trickling relay spoil an answer, as [an earlier one had](when-to-stop.md#when-calls-are-missing). It now holds only within four repeats. At `c2a466d` all 10,000 seeds pass.

## Results

[many-machines.md](many-machines.md) has every run. Timed in turn on 12 machines, the median fell from 1.7-2.3 s to 1.0 s, with no misses and half the datagrams. Larkspur on 30 went from 81 of 120 verified to 170 of 180.

## What it costs

- On one machine, where no queue overflows, a question costs about 4% more CPU (9.26 against 8.87 CPU-seconds, in one quiet pair of runs). We take that to be the echoes.
- A repeat of a slow sweep takes as long again, so on such a network the p90 is 4 s.
- The first ten sweeps or so are spent learning, and a restarted querier learns again.
- Whoever owns every path to a few hosts can feign this loss. See [the threat model](../docs/threat-model.md#limits).

This entry is about the protocol at commit `511407e`, which [receipts](receipts.md) replaced. Its commands run there, and
[experiments/README.md](../experiments/README.md) says how to run the alternatives that lost.
