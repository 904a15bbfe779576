# Load is judged by the first half of a sweep

**No late minority of the stores gets a question refused now, and most of an overload's excess is refused at once.** The aim of replacing pace, width, window and stages by one budget was missed: one measured figure now spaces and admits, and the older rules still stand behind it.
[The runs in turn with 0.3.0](speed-of-0.3.1.md) have the results. The runs below are single ones at 400,000 uneven hosts on seed 120001, which has a store of 2,685 hosts on a thin link.

## The problem

Any lateness passed for overload. The lag was that of the last 2% of the hosts, so one slow store set it. A part also counted as late for any one late reply, which in a large fleet nearly every part has. So the test that most stores were late, which was meant to tell load from hiding, always held.
Admission assumed that two more sweeps could start. Of 200 questions at once all were taken, and 90 were refused 1.6 s later.

## The rule

A sweep's *work* is its hosts, and 16,000 more for each further query. Its *half time* is how long after the median store's distance it has heard half of them. Work over half time gave 1.8 to 2.0 million a second for sweeps of 20 to 110 queries, so one rate predicts them all. The better of the last two sweeps counts.

| Use | Rule |
|---|---|
| Spreading the orders | Over the half time, up to 0.9 s. |
| Spacing | The next sweep starts a round trip and two half times later, or when its oldest question has just its half time and 1.9 s left. Pages add 1.4 s to that need. |
| Admission | A question is taken if the sweep that it would join still fits its oldest question's time. Sixteen are taken whenever a sweep can start in time. Two sweeps in a row share one width. |
| Refusing after the start | Only if half of the hosts took 1 s, the median reply was 0.7 s late, or most parts owe overdue witnesses. Or else if all hosts were heard, and the missing witnesses are in stores that this sweep asked for 128 or more. |

Relays in front of under half of the fleet can move none of these, but for the last.

## What was tried

| Change | Result |
|---|---|
| Only the median counts as load | Of 115 tests of load, one failed, and a stall of 3 s stopped costing later questions. But at 2,000 a minute 44 of 400 answers were `suspect`. Stores' learned trips had grown from 0.24 to 0.63 s with the load, so the median did not look late. The half time itself now counts too. |
| The measured rate in place of the pace's controller | An interface that drops what overflows shows no delay, and was overrun in two tests. The controller stayed, but learns only from light sweeps that had the fleet to themselves. So load never cuts it, and there is nothing to recover. |
| Spreading by all the work, and not a quarter of each query's | For 110 at once, unheard hosts fell from 2.7 and 12.3 in 10,000 to 0.14 and 0.5, and in a second run 0.65 and 3.0. |
| Starting the next sweep once nine hosts in ten are heard | At 600 a minute sweeps came 0.6 s apart and took 26 cores. The median was 3.3 s, since each slowed the last one's tail. |
| Keeping 2.2 s for the tail, against 1.9 s | At 2,000 a minute, 356 of 500 and 293 of 400 were verified, against 390 of 400, though other changes came with that. Sweeps came every second with 25 queries, so their fixed cost filled the machine. |
| No allowance for pages | A volley that had waited 1.1 s behind a group of monitors lost all its 20 answers, twice. |
| Counting a small fleet's queries at their full cost in admission | It refused bursts that quick fleets of 120 to 6,000 hosts can take. |
| A host that is late beside over 16 queries counts as slow for 40 s, and not ten minutes | After the loaded rows, 6,300 hosts had been very slow, and 9 of 11 lone answers last waited for a slow host. Now it was 900, and 1 of 10. |
| Forgetting an overload after 5 s, and not 12.5 | Not timed alone. |

One wrong guess was that a store's lateness could simply be ignored. A machine with a fifth of the hosts then never caught up. So while stores lag, sweeps start as far apart as the last one needed, but never so far that a question is refused.

## The sweeper's role

Late stores now give `suspect` answers where they gave refusals, and two of those would have moved the role. An answer that lacks only late stores' replies no longer counts against the sweeper while several queries are open. Nor do a few top relays whose pongs a busy thread has missed.
A link that the ledger finds poor still moves the role under load. Masking that would have kept a busy sweeper in a lossy site.
