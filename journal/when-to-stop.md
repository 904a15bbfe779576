# When to stop waiting

The querier stopped once its secret roll call had come in and a short lull had passed, so that relays did not decide when.
That left exact counts short, and it now knows from receipts exactly whom it is waiting for.

*This describes the first design (commit `511407e`), which [receipts](receipts.md) replaced. Its commands run at that commit.*

## The problem

In the [baseline](baseline.md) a relay reports when all below it have finished, so every layer waits for its unluckiest
link: 2 s for 10,000 agents with CPU to spare. Worse, a relay that stalls sets everyone's wait, and one that says
"finished" early may cut it short.

## Options

| Rule | What we found |
|---|---|
| Relays say when they have finished | The baseline. It trusts the relays with the one number that we care most about. |
| A fixed time | Not built. The same wide question takes 0.45 s on idle relays and 3 s on crowded ones, so any figure is either slow or wrong. |
| Stop when the roll call is in | 365 ms at the median, for 100 matches among 20,000 simulated agents. |
| **The same, and then a lull** | 405 ms. |

The querier knows which 400 agents were called, and a relay cannot tell them from matches. So they are a fair sample of the
witnesses still on their way, and nobody can hurry or hold back one kind without the other.

**Corrected.** Relays could. An outbreak's witnesses come in a burst and calls come alone, so relays that waited 40 ms could tell them apart, and [dropped all 40 matches](receipts.md#the-problem).
Nor are 400 calls a fine enough sample of what is late. On 30 machines, [only 54 of 76](many-machines.md) counts up to 100 were right, and one was 66 for 73.

The lull is there by arithmetic, and not because we caught its absence: if 100 matches and 400 calls come in at random,
the last of all is a match one time in five. It lasts 20 ms and a tenth of the wave's time, and more if the wave was late. On a
starved machine, running side by side, 56 of 67 verified counts were exactly right with it and 26 of 35 without, which is too few
to tell them apart. Both are poor. **An exact count from a fleet that is short of CPU may be one or two low.** It could be more, as above.

## When calls are missing

One missing call is let go, since six copies miss one of 400 agents in one question of 40, and a repeat would be the p99. With
more missing than is usual for the fleet, the wave is sent again on every path, until that stops helping.

What went wrong on the way:

- **A repeat is the costliest thing to do under overload, and overload looks like loss.** At 450 questions a minute, waves that were
  only queued were repeated, which queued the rest: 130 of 150 questions missed. Now a wave of which little has come back is given
  as long again, and the queriers share a window of questions in flight, which closes when waves are late. At 300 a minute
  they then answered 86 of 100 and refused the rest at once. On slow machines the collapse came back, because waves that never arrived were
  never timed. An alarm with stragglers now closes the window too.
- **"Usual" fed on itself.** Each answer moved the usual silence toward its own, so a call that was let go excused two the next
  time. With independent loss that never showed. With loss in bursts of 20 or 100 ms, which take all the copies on a path, only 25 and 52
  of 100 counts were exactly right. Now only silence that has outlasted a repeat raises it: 53 and 51 of 60. That is still short of 95%.
  Spacing the copies out would mend it, at twice the sends ([copies-or-acks.md](copies-or-acks.md)).
- **A store with one live path got two copies instead of six,** and lost 4% of its hosts, too few for the roll call to see. We thought of
  having relays tell each other that they had delivered, but a liar would say so too. Instead four agents in each store get the first wave
  whatever their rank, and say which relays did not bring it. That fits in the round trip before the second wave. Our first test of it
  failed all the same, because reports also had too few copies for a lone path, and a one-wave query ended before the scouts spoke.
- **A relay that trickles** could put off the first repeat until the deadline. The simulator found that. A wave is now repeated by halfway,
  or within three round trips once the roll call passes.
- **A roll call can pass while an exact count is far short.** On slow machines, 144 matches were `verified` at the deadline where there were 170, since the
  stores still queued held many of them. Such an answer is now `incomplete`. Our first rule for that, "a call came in lately", let a trickling relay spoil any answer.

## Queued or lost

A missing call is either queued, and a repeat makes things worse, or lost, and only a repeat helps. Each querier used to guess from its own questions alone.
Now they share how long each wave queued. If one queued for 150 ms among four or more questions, the fleet counts as congested for two seconds. A sample is then
not repeated unless it would be suspect, and an exact count waits out its lull first.

The window of questions in flight had one floor, of four, and a bunch at 50 a minute could close it that far. Now lateness closes it to eight, and only spoiled answers close it further.

## Asking again with nothing missing

With loss in bursts of 50 ms, one sending misses about 3% of the agents, and two miss one in a thousand. The roll call then looks complete, while a count of 100 is short one time in ten.
So queriers note what share of calls only a repeat brought in, and ask for an exact count until fewer than 0.03 of its matches should still be missing.

| 100 matches, bursts of 50 ms | Exactly right |
|---|--:|
| One more asking (50,000 agents, running) | 86 of 100 |
| As many as are needed (20,000, simulated) | 60 of 60 |
| The same (20,000, running on cores that were busy with other work) | 141 of 150, one refused |

It costs such a fleet three sweeps for a count of 100, and 3 to 5 KB on an agent's link. With independent loss it should never happen, and our first version did: it believed a single
sweep, and one that was merely slow, at start-up, added 0.6 s to three questions out of the next 110. Now it takes two of the last five, and none under congestion.

We also tried ending a sample the moment that its roll call was in, to save 40 ms. The test that order never changes an answer failed at once, so the lull stays unless the fleet is congested.
